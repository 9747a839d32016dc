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

The first plan admitted one wide transfer at a time on each ledger. It proved unnecessary: the admission window and the heap allowance already charge by the leg.

`HoldExecutionTest` compares these with the serial executor while results arrive in any order, across checkpoints. The time of a wide transfer is not measured.
