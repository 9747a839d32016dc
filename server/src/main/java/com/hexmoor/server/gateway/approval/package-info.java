/**
 * Approvals: one member's consent to debits that another submits.
 *
 * <p>Invariants: an approval is stored nowhere. It bounds the transfer's expiry, and the engine enforces
 * that. The leader sequences a transfer only while the tokens and keys of its approvals are valid. A transfer whose approvals fail is
 * never sequenced, and is refused as forbidden only after a linearizable lookup has found no first result.
 *
 * <p>Threads: only the node thread.
 */
@NullMarked
package com.hexmoor.server.gateway.approval;

import org.jspecify.annotations.NullMarked;
