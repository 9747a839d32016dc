/**
 * Measures a relay's stages, and chooses the time between its messages. It affects no outcome, and runs on the node thread.
 */
@NullMarked
package com.hexmoor.server.relay.timing;

import org.jspecify.annotations.NullMarked;
