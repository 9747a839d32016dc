# History layout

## Problem

A replica must store every operation with its outcome at up to 2,000,000 records a second, sometimes on the only core
of its machine. The id index points into this store, so a record needs its address when it is sequenced. Its outcome
comes later: after one network round for an FX transfer, and after minutes if another ledger is lost.

## Options for format version 1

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

## Format version 2

Version 1 addressed records by byte offset, and marks fell wherever a replica's slices ended. No two replicas had the same
files, so a segment could be neither compared, nor archived once, nor repaired alone. Half of its bytes were headers.

| Question | Option | Verdict |
|---|---|---|
| Where to cut | Fixed ranges of positions | Needs no catalog. But a quiet ledger gets millions of tiny objects a year, and 2^20 large transfers make a segment of 2.7 GB. On paper. |
| | By the bytes of the operations | **Chosen.** A file of 40 bytes a segment caches the ranges. |
| Undecided records | A raw log, compacted when it is sealed | 58 + 32 bytes written for each transfer. On paper. |
| | Hold a block until it is decided; a sync puts the held blocks in a journal | **Chosen.** Only a segment with a long-stalled operation is rewritten. It costs a second fsync each second. |
| Marks | In the segment | They differ between replicas, and version 1 histories lack the checksums of canonical positions. |
| | A file beside the segment | **Chosen.** 10 KB for 36 MB. |

### Compression

Each block of one sealed USD segment from `bench --accounts 1000000 --rate 200000` with random ids was compressed alone,
with lz4-java 1.14.1 and zstd-jni 1.6.0-1. Times are thread CPU time in three passes on a busy 32-core AMD EPYC machine.

| Codec | Two-leg transfers only: B a record | Compress, ns a record | Decompress, us a block | With FX, four ledgers: B a record |
|---|---|---|---|---|
| **None** | 31.7 | | | 40.5 |
| LZ4 | 30.1 | 79, 108, 115 | 4 | 36.2 |
| zstd 1 | 28.6 | 137, 172, 180 | 18 | 33.4 |
| zstd 3 | 27.8 | 300, 254, 258 | 18-20 | 32.7 |

Half of a record is a random id. The best gain is 12-19%, for three times the CPU time of the whole append, and equal bytes
on all replicas would depend on a library's version. So blocks are stored as they are. With the summary's 4.1 B, a
two-leg transfer takes 35.8 B in the archive. Ordered ids should compress better; that was not measured.

### Appending

`bin/benchmark HistoryBenchmark DIRECTORY COUNT DELAY` on an otherwise idle 32-core AMD EPYC virtual machine with a disk,
50 or 60 million records, three alternating runs. Figures are ns a record: until durable, and of that on the node thread.
In the rows with a star every record is a rejection, which is version 2's worst case; otherwise one in 101 is.

| Variant | Outcomes 10,000 records late | Node thread | 2,000,000 late | Node thread |
|---|---|---|---|---|
| Version 1, 58 B | 215, 69, 66 | 28, 29, 27 | 148, 135, 110 | 37, 40, 30 |
| First attempt * | 71, 92, 67 | 36, 45, 33 | 164, 260, 166 | 86, 98, 90 |
| Blocks encoded on the writer's thread, late outcomes in groups * | 67, 65, 61 | 43, 42, 42 | 93, 85, 86 | 40, 38, 37 |
| **Final**, 30 B | 64, 50, 58 | 38, 30, 35 | 79, 85, 86 | 41, 46, 45 |

With all threads on one core, version 1 took 109, 103 and 102 ns, and the final one 101, 125 and 119. So the bytes halved,
but on this machine the CPU time did not fall, and the node thread pays about 6 ns more for encoding. On three eight-core
machines at 200,000 transfers a second, where new page-cache pages are expensive, the writer's thread fell from 16-18% of a
core to 3-4% (one run each). That includes dropping archived segments from the page cache; the two were not separated.

### What went wrong in version 2

- **Encoding on the writer's thread made the node thread slower**, by about 7 ns. The likely cause is that it then reuses
  columns that another core has read. It was reverted.
- **One start took 21.7 s.** Late outcomes were copied from one open-addressing map to a smaller one in iteration order,
  which is quadratic. Arrays of 64 positions fixed that, but took 170 B an outcome on a quiet ledger. Sorted lists of
  4 B entries do neither.
- **A small heap stalled for 400 ms at a time.** Blocks that waited for a fuller write counted as the writer's backlog,
  which stopped the execution that would have filled the write.
- **The test of the migration changed its fixture**, because opening a directory renames its marker. It now reads the files
  directly.
