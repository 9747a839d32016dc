# Snapshots and the time of a recovery

**Problem.** An empty replica executed its whole history: about 180 s for 350 million positions, and linear in them.

## What to copy

Only the last was built.

| Option | Verdict |
|---|---|
| Only canonical files: a common checkpoint, sealed ids and sealed segments | Any sibling or the archive could supply all of it, but the hot ids would have to be indexed again from the history |
| A checkpoint and ids as files, and the history as records | Verifies each record, but sends about twice the bytes through the node thread |
| The files from which one sibling would restart | Chosen. The stores need no new way to open, and open handles replace any pinning protocol. |

A copy also copies damage, and a standby may be damaged at any time, so every file is verified before the replica counts. It also
copies divergence, which execution would not, so a replica takes no snapshot while two siblings' hashes differ.

## Measurements

Three 8-core virtual machines, 200,000 transfers/s with ordered ids, and MinIO on another machine. The restarted process hosts all
40 ledgers. Times are in seconds from its launch, which itself takes 2 to 3, until all 40 are ready; each is one run.

| Build | Accounts | After a crash | From an empty disk |
|---|---|---|---|
| Load and replay on the node thread (other machines) | 30 million | 63.9 | not measured |
| Background loads, read-ahead, and ledgers side by side | 30 million | 21.1, 32.5 | 54.5 |
| The same | 1 million | 17.3, 19.1 | 17.3 |
| Turns and windows in proportion to the load | 1 million | 16.2, 24.9, 22.8 | 21.4, 21.2, 20.2 |

The three changes of the second row were not measured apart, and the engine became parallel across ledgers between the first two.

The final build, with 1 million accounts, `heap_mebibytes=3000`, `id_memory_percent=1` and `history_local_bytes` of 1 GiB:

| Positions | USD after a crash | All 40 | USD from an empty disk | All 40 | USD's snapshot |
|---|---|---|---|---|---|
| 6 to 24 million | 14.6, 16.5 | 17.2, 18.3 | 17.7, 12.2 | 23.2, 15.7 | 45-78 MiB |
| 140 to 172 million | 13.6, 14.5, 17.3 | 16.3, 21.1, 22.0 | 20.6, 16.5, 8.9 | 24.2, 25.0, 30.7 | 79-85 MiB |

No transfer failed or was refused; these runs did not verify their results. In an earlier run the archive's disk filled, so that
USD's snapshot had 3.3 GiB; the node then took 48.9 s.

Sizing the account table before a load cut the insertion of 10 million accounts from 1.7 s to 0.40-0.49 s for consecutive numbers, and
from 1.9-2.3 s to 0.54-0.74 s for random ones (three alternating runs, CPU time on one core).

## Wrong guesses

- **Repeating a request after 2 s was harmless.** A turn over 40 cold ledgers took longer, so every manifest was obsolete when it was
  read, and the first snapshot started after 20 to 30 s.
- **The busiest ledger was starved by equal turns.** Its inbox was always full, and it ran three to five times faster once the others
  had finished. Proportional shares gave the whole node no measurable gain with 1 million accounts. They stay because they bound a turn
  at under 2 MB instead of 10; they were not measured with 30 million.
- **The copy would dominate.** It takes 2 to 4 s. Most of the time goes to executing the 20 to 40 s of traffic since the checkpoint
  in a cold JVM: the compilers use 1 to 1.6 cores throughout, and the node thread runs only half of the time. Why it idles is not
  established; three of eight stack samples had it waking a background thread. [Restarts and cold starts](node-restarts.md) continues from here.
