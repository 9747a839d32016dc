/**
 * The second computation of a ledger's last copy. No result counts until two computations agree, so a node that has the
 * only running copy starts a <em>shadow</em>: a nested ledger node with its own peer index, links, files and engine.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A shadow shares no ledger state with its node. It gets its state as a standby with an empty disk does, from a
 *       certified checkpoint and checked input.
 *   <li>It is no durable copy: it reports no durable position, never writes to the archive, and loses its files when
 *       it stops.
 *   <li>Timeouts decide only when it runs. No quorum depends on them.
 * </ul>
 *
 * <p>Everything runs on the node thread, except that background tasks also use the runtime, its disk and its archive.
 */
package com.hexmoor.server.ledger.shadow;
