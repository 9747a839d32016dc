# Wide transfers and overrides

**Problem.** A net settlement of 300 members needs one transfer. The limit of 64 legs was built into every layer: a check's rank is a byte, and replicas, relays and
votes keep an operation's pending checks in two longs.

| Option | Verdict |
|---|---|
| Bit sets of any size | Every FX transfer would pay in the relay's 112-byte record and in each vote. Not built. |
| Run a wide transfer only when its accounts have nothing undecided | A market maker's account always has, so the ledger would have to stop for it. Not built. |
| Publish one combined read for all checks | The failing leg's index does not fit a read, and a vote on an outcome would claim checks that were never made. Not built. |
| **The first 64 legs are ordinary. The other checks have ranks above 127, which stay on the replica** | Chosen |

A wide transfer has one ledger, so nobody else needs its reads. Its read set waits for one spare bit, which the replica clears when no unsettled local check precedes the
first failure. The queue entries are that state, so a checkpoint needs nothing new. A chain shows a local check as settled, and the relay waits for the outcome.

Two traps:

- Two votes that fail at different local ranks agree on every bit below both. That would have included the spare bit, and so "committed". The agreed prefix now ends before it.
- A condition's outcome does not say that its transfer is wide, so a vote ranks it before the local legs. The conditions' bits therefore stay pending until the spare bit is cleared.

Wide and overriding transfers have a tag of their own, so the fast path's decoder is unchanged. `Operation` grows its arrays at the 65th leg, and a history block its buffer at the first such record.
An override behind an undecided update keeps its flag in the entry's unused maximum, which checkpoints and hashes already cover.

The first plan admitted one wide transfer at a time on each ledger. It is not built, because the admission window and the heap allowance already charge by the leg.
A flood confirms that. One principal kept 200,000 legs in flight on one ledger for 10 s, while another sent a transfer every 10 ms there. The floods alternated on a
local cluster of 13 processes, on a machine with two to three times more work than cores, after one round of warm-up. No transfer failed.

| Flood | Legs/s | Ledger nodes' CPU for a leg, ns | The other's p50 / p99, ms |
|---|---|---|---|
| None | | | 7 / 20 |
| Two legs | 1.4 and 2.1 million | 1,561 and 1,699 | 25 / 64 and 15 / 34 |
| 1,024 legs on distinct accounts | 3.9 and 4.5 million | 620 and 585 | 14 / 34 twice |
| 1,024 legs on two accounts | 6.1 and 8.6 million | 408 and 373 | 13 / 32 and 10 / 27 |

So a wide transfer takes 0.6 ms of CPU on its four copies together, and a flood of them delays others no more than a flood of plain transfers. No reader of events ran.

`HoldExecutionTest` compares these with the serial executor while results arrive in any order, across checkpoints.
