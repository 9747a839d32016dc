# A deposed leader's token table made a revoked token valid

**Found by** a model's independent test of the clients, on real processes.

**How it showed.** The leader was paused and cut off. Under its successor a token was revoked, and then the successor died. When the old leader resumed, the revoked token read balances again, and a new token was refused.
In simulations, that leader also refused a new token's chunk, confirmed a revocation that it had not made, and renewed the lease of a gateway that had missed one.

**Cause.** Three paths trusted a leader that had not shown a quorum since its pause:

| Path | Fix |
|---|---|
| A gateway followed a lower term whenever the higher one was silent, and adopted its table. | It first requests a read position there, which only a leader with a quorum can confirm. Never following a lower term was rejected: a restore from old disks has one. |
| A refusal, or a command that changes nothing, has no entry to commit, so its reply left at once. | Each reply also waits for a round of heartbeats that starts after its request. |
| Messages that had waited out the pause counted as recent contact, so the sequencer renewed leases. | It also needs the answer to a clock probe that it sent in the last second; a follower needs its leader's. |

**Limits.** A lease can still be renewed up to 1 s after a missed revocation. A gateway of the previous release keeps the first path until it is upgraded.

**Cost.** One round trip between sequencers for a refused chunk or command. After a restore from old disks, gateways follow the leader only once it answers reads. No format changes.

**Tests.** `DeposedLeaderTest`.
