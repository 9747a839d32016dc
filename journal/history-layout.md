# History layout

## Problem

A replica must store every operation with its outcome at up to 2,000,000 records a second, sometimes on the only core
of its machine. The id index points into this store, so a record needs its address when it is sequenced. Its outcome
comes later: after one network round for an FX transfer, and after minutes if another ledger is lost.

## Options

Only the chosen layout was built. The others were rejected on paper.

| Question | Option | Verdict |
|---|---|---|
| Where outcomes go | Append a record once it is decided | One waiting transfer holds back the write-ahead log and every checkpoint. |
| | Separate outcome records | Every reader must join two streams, and an id check takes two reads. |
| | A word in the record, patched in place | **Chosen.** It is outside the CRC, so it holds the outcome and its complement. A torn write leaves zero bytes, which never form a valid pair with another outcome. |
| Finding a position | An index in memory | It grows with the history, and needs a scan or a load at start. |
| | Binary search in the data, finding record boundaries by CRC | A transfer's 140-byte reference can contain a valid record. |
| | One index file | A second fsync each second, and segments that are not self-contained. |
| | Fixed index slots at the head of each segment | **Chosen.** A slot's address follows from the location, and a damaged slot only slows a search. |
| What background readers see | The memory pages | Needs reference counts or copies on the node thread. |
| | Only the files, after a flush | **Chosen.** Readers share nothing with execution. A query costs an early write to the page cache. |

Memory pages have a fixed size and room for one record past their end, so a location becomes an array offset with a
shift and a mask, and no record is split in memory.

## Measurements

`bin/benchmark HistoryBenchmark DIRECTORY 20 DELAY`: 20 million records of 58 bytes on tmpfs, with all threads pinned to
one core of a 32-core AMD EPYC machine. One outcome in seven is set DELAY records late. The machine was heavily shared
(load average about 100), so the times include other processes on that core. The runs alternated.

| Outcomes are late by | Append until durable, ns a record | Scan with CRC check, ns a record | Open, ms |
|---|---|---|---|
| 10,000 records (set in memory) | 153, 104, 149 | 58, 43, 71 | 53, 31, 34 |
| 2,000,000 records (patched on disk) | 200, 360, 182 | 40, 71, 27 | 24, 47, 14 |

The budget for a whole transfer at 2,000,000 a second is 500 ns, so the history takes 20-30% of it here, checksums and
system calls included. Keeping records in memory until most outcomes are in saves about 50 ns a record between the
medians. The kernel took 35-41% of the process's CPU time, so fewer bytes are the next gain: position and time take 12
of the 30 header bytes, and the auxiliary value 8, though few records use it.

## What went wrong

- **An outcome could be lost by a crash followed by a power loss.** The first version assumed that `sync` only has to
  cover what this process wrote, plus the tail that recovery validates. The seeded test failed on 4 of 40 seeds: a
  process patched an outcome into an old segment and crashed; the next process read it from the page cache, so it had
  no reason to write it, and its syncs never touched that file. Syncing every segment at start would take time in
  proportion to the history. Instead, reading a record from before the recovery point adds its segment to the next
  sync, once. The test then passed 1,000 seeds.
- **Reading ahead turned a torn tail into corruption.** A read that crossed into a new segment with a torn header threw
  before the valid records in front of it were parsed. A damaged header now gives a short read. This was found by
  reading the code.
- **Marks cost disk on idle ledgers.** A mark for each of 1,000 empty slices a second would be 2.6 GB a day. A mark now
  overwrites the preceding one while that is still only in memory.
