# The CPU of the storage threads

**Problem.** Storage took 6.4 us of CPU a transfer over all copies, against a floor of 0.85, before the digests and the archive's hashes were added.

**Profile** (`clearing`, 1 million accounts, per mille of all nodes' CPU). At saturation on a quiet machine, the archive took 115, of which the summaries had 43 and the tails 38, and
the check of each read record's ledger took 22. On a starved machine at 230,000/s:

| Thread | Per mille | Largest part |
|---|---|---|
| Outcome lookups for other replicas | 250 | The ledger check of each loaded block, 113 |
| Archive | 52 | Summaries 18, SHA-256 12 |
| Checkpoint digests | 26 | The whole active segment, at each checkpoint |
| Syncs | 22 | `fdatasync`, which was half of it in another profile |
| Writes | 11 | |

The first line was a surprise. A slow machine makes operations overdue, each repair round asks every copy, and each position costs a block read.

## Changes

`bin/benchmark StorageBenchmark DIRECTORY`, thread CPU time, on a machine with a load of 50 to 80, old and new alternately.

| Change | Measure | Before | After |
|---|---|---|---|
| Read four records' varints as one word, and check a transfer's ledger in place | ns a scanned record | 37; 42; 35 | 20; 26; 32 |
| The same | us an outcome lookup | 11.2; 8.9; 10.2 | 5.5; 4.9; 8.2 |
| A tournament tree in place of a priority queue; it includes about 12 ns of the first change | ns a summarized record | 375; 488; 430 | 313; 238; 282 |
| Runs as plain rows; median of three rounds | The same | 362; 364; 330 | 291; 288; 263 |
| Compare a read-back with its source, and upload an array without hashing it again | SHA-256 passes of a proposer and its verifier; counted, not timed | 7 for a segment or a tail | 5 for a segment, 4 for a tail |
| Encode the pages of `log export` on four threads | s for 8 million records, with equal output | 25.9; 18.7 | 15.6; 12.0 |

The effect on a cluster's rate was not measured by itself.

## Tried and dropped

A checkpoint's digest could read the hashed part of the active segment again, and compare only its CRC32C. That took 53 to 73 ns a record instead of 195 to 229, of which `pread` was two thirds.
Continuing the previous scan without that read is cheaper still, and the sealing and the scrub cover those bytes, so it was kept instead.

## Not built

- **One journal and sync for a node.** The syncs are about 2% of all CPU, and the change would touch every recovery rule of the history. Keeping the journal open would save about a fifth of that, but
  opening it is how a lost journal is found.
- **Summaries** are still the largest job, at about 280 ns a record on two copies. Sorting, varints and the merge have about equal parts.
