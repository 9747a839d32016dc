# Account checkpoints

## Problem

A checkpoint comes every few tens of seconds, beside a history that already takes most of a 100-160 MB/s disk. It must
not pause execution, and a restart must load 10 million accounts in a few seconds.

## Options

Only the last was built; the other sizes are arithmetic.

| Option | Bytes for 10 million accounts | Drawback |
|---|---|---|
| Write the table's arrays | 420 MB | Several seconds of disk each time; tied to the worker count |
| Write changed pages | nearly 420 MB | Hashing spreads even 1% of the accounts over most 4 KiB pages |
| **Varint records, a full file and increments** | 78-130 MB full; an increment in proportion to the changed accounts | Loading inserts every account again |

A new full checkpoint starts when the increments equal the old one in size, which bounds both the extra writes and the
load time at about twice the minimum. An increment still scans the whole table, at about 30 ns per account. A list of
changed accounts would avoid that, but the scan is also what verifies the state hash.

## Results

`AccountTableBenchmark DIRECTORY 10000000 dense`, and with `random` and `1000`, on tmpfs and one core of a busy machine:

| | Consecutive numbers | Multiples of 1,000 | Random 63-bit numbers |
|---|---|---|---|
| Bytes per account, with 3-byte balances | 7.8 | 9.0 | 13.0 |
| Writing a full checkpoint | 0.8 s | 0.7-1.0 s | 0.9-1.1 s |
| Loading it | 2.4-2.5 s | 2.5-3.0 s | 2.9-3.1 s |

Loading was expected to take about a second. Nearly all of it is the table's growth in small steps: copying one table
into another, with no file, took as long. Sizing the segments in advance is the remaining gain.

## Hazards

- **Hash order.** Inserting a linear-probing table's records in slot order into a smaller table builds one long cluster.
  A snapshot therefore visits groups of eight slots in bit-reversed order, and the table's fallback hash covers the rest.
- **A rename that was never synced.** A process can crash between the rename and the directory sync. Its successor would
  load the new checkpoint and delete the id runs of the old one, which a power loss could then bring back. `load` syncs
  the directory first. The test crashes at every disk operation, reloads, and then cuts the power.
- **A closed store's tasks.** After corruption the replica deletes its files at once, while old background tasks may
  still be queued. `StorageQueue` drops them, and holds a lock so that none changes the directory after `close`.
