/**
 * Decides which operations enter the log.
 *
 * <p>Work that cannot be buffered is refused before it is sequenced, and principals get equal shares. Everything runs
 * on the node thread.
 */
@NullMarked
package com.hexmoor.server.gateway.admission;

import org.jspecify.annotations.NullMarked;
