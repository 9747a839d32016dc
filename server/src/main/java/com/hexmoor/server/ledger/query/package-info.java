/**
 * A replica's answers to lookups, statements, account scans, totals and pages of the published order.
 *
 * <p>Invariants: an answer depends only on the log through its position, and never on an undecided operation. Principals
 * share the pending queries and the background queues fairly.
 *
 * <p>Threads: queries are admitted, started and finished on the node thread. Background tasks read the history and encode answers.
 */
@NullMarked
package com.hexmoor.server.ledger.query;

import org.jspecify.annotations.NullMarked;
