/**
 * Events: each token's part of the log, read by a cursor with a position for each ledger.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>Every record comes from a query that two computations have answered alike.
 *   <li>An event's <i>ledgers</i> are those on which it changes an account in the token's scope or, for a hold that the
 *       token may resolve, has a leg. A cursor has returned the event if and
 *       only if it has passed the event's position on one of them, and it passes that position on all requested ones together.
 *   <li>Rings and subscriptions are caches. Discarding them changes no event that a cursor returns.
 * </ul>
 *
 * <p>Threads: everything runs on the node thread, except that a background task builds the immutable chunk of a large page.
 */
@NullMarked
package com.hexmoor.server.gateway.events;

import org.jspecify.annotations.NullMarked;
