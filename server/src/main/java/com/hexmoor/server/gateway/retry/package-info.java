/**
 * Lookups that keep old retries, and ids that cannot be checked now, out of the log.
 *
 * <p>Invariants: a lookup returns an original only if two computations of one ledger report it. Any other result leads to a
 * retryable refusal or to the log, where every copy checks the id again.
 *
 * <p>Threads: only the node thread.
 */
@NullMarked
package com.hexmoor.server.gateway.retry;

import org.jspecify.annotations.NullMarked;
