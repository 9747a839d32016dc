# A billion accounts

**Problem.** Four costs grew with the number of accounts, whatever the traffic.

| Cost | At a billion accounts and 200,000/s, calculated | Now |
|---|---|---|
| Each increment scanned and rehashed the table | 18 s of the node thread in every 20 s | It follows a bitmap of changed slots |
| A common checkpoint every 2^24 positions, with no backpressure | 10 GB each 84 s, queued in the heap if the disk was slower | The interval doubles with the accounts, and the scan waits for the disk |
| A statement with a `from` time read a common checkpoint | 10 GB | A recent one starts from the current balance |
| The default heap ended at 30 GiB | 250 million accounts | It follows the machine |

## Increments

8 million uniform updates, which are 20 s at 200,000/s, on one table of 150 million accounts; thread CPU time on a loaded machine.

| Scan | s, three rounds | Steps |
|---|---|---|
| All accounts | 2.22; 3.08; 2.87 | 10,917 |
| The changed ones | 0.47; 0.59; 0.61 | 1,569 to 2,817 |

The first grows with the table, and the second with the changes. The longest step took 0.3 to 2.6 ms, and 8 ms before it was compiled.

| Option | Why not |
|---|---|
| A flag for each segment | Each of 262,144 segments has about 30 changes in an interval. |
| A list of changed numbers | A record that a write has passed to the scan needs a second mark, or it is visited twice. |
| Marking in `addUnhashed` | Workers call it at once, and an atomic operation would serialize their cache misses. `preserveForSnapshots` precedes it. |
| A hash for each group of slots | It would find older damage to a changed record too, but must follow every rebuild of a segment during a scan. |

An increment still proves that it is complete: the table subtracts each record's old term at its first write, and the scan adds the new terms to the rest. Damage that precedes
that write cancels out. A scan of all accounts finds it, at `account_scrub_per_second`, and so does each load. Tracking stops at an eighth of the accounts, so a small, busy ledger pays for few marks.

## Recent statements

The last seconds of USD accounts with about 25 entries, on an idle cluster with 1 million accounts and deleted segments. The CPU is that of the query threads of both answering replicas, and all variants gave the same entries.

| Variant | ms a statement, four rounds of 60 |
|---|---|
| From a common checkpoint | 8.3; 6.7; 7.8; 6.4 |
| From the current balance | 7.9; 7.8; 7.3, after a first round of 30 that built summaries |
| The same, with tail filters for 16 KiB instead of 128 KiB | 5.1; 3.6; 4.3; 3.9 |

The guess that the checkpoint was the cost was wrong at this size: the second pass over the later history costs as much. It matters because it does not grow with the accounts.
What remains is decoding every record of a block for each entry, twice. The first statement on a new segment still builds its summary, in about 0.3 s.

## The account quota

Relays remembered the free accounts of a node that was down, so their restart lifted its limit. The leader now logs each node's quota, and gateways combine that with the relays' counts.

| Option | Why not |
|---|---|
| The leader refuses a chunk's openings, as for a revoked token | That refusal is not permanent. Another leader could sequence the original chunk after the gateway has changed it. |
| A rejection at execution | It is exact, but makes a lack of memory a final outcome, and needs a new kind of operation in every checker. |
| Logged grants to gateways | A crashed gateway's grants cannot be reclaimed while its chunks may still be sequenced. |

The quota is therefore a threshold with a reserve. Once it is reached, each gateway can add only what it has in flight, and those limits add up to the 5% that the heap leaves.
A gateway that restarts can add its part again. A first version had no minimum, and with a quota of 500 refused a frame of openings as `overloaded`.

[An earlier limit](account-limit-stopped-upgrades.md) at 125% of the quota stopped data that fitted. This one counts the mean size of an account, and lets accounts take the ids' heap, which gives 222% by default.
One piece of history overshot it by 4,700 accounts on a heap of 4 MiB, so those pieces now follow the heap.

## Open

- No cluster has run with a billion accounts: its four copies need 170 GB.
- Growth replaces segments, whose garbage only a full collection frees. Those paused the process for 0.35 to 0.6 s at 5 to 6 GB, and once for 2.2 s in a heap of 19 GB on an overloaded machine.
  That run of one table with a billion accounts was stopped unfinished, because the machine was short of memory.
- A table has at most 2^18 segments, which hold about 1.4 billion accounts.
