/**
 * The ledger and standby roles.
 *
 * <p>A node's replicas share its heap, disk and node thread, and nothing else: one that waits or rebuilds does not
 * stop the others.
 */
@NullMarked
package com.hexmoor.server.ledger;

import org.jspecify.annotations.NullMarked;
