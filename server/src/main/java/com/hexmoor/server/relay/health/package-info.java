/**
 * Watches the copies of each ledger, and compares their hashes. A timeout here chooses which copies publish and read, never how
 * many must agree. It runs on the node thread.
 */
@NullMarked
package com.hexmoor.server.relay.health;

import org.jspecify.annotations.NullMarked;
