# The fixed cost of a batch

**Problem.** Below saturation, CPU time follows the batches and not the transfers. A local cluster of 18 nodes took 7.2 cores at 50,000 transfers/s, and 8.1 at 200,000/s.
At 50,000/s, `send` was 10% of all CPU, `epoll_pwait2` 8% and the wakeups' `write` 5%. The ledger nodes' `doWork` spent 13% outside the execution of input.

## Socket writes

At 100,000/s and 485 batches/s, after the changes below, with three gateways and two ledger nodes a zone:

| Link | Writes a second | If each batch or chunk took one on each of its links |
|---|---|---|
| Replicas' publications | 6,000 | 2,900 |
| Relays' feeds to ledger nodes | 5,100 | 2,900 |
| Results to gateways | 4,100 | 2,400 |
| Votes between roots | 3,500 | 2,900 |
| Appends and their replies | 3,200 | 1,900 |
| Gateways to clients | 2,000 | |
| Chunks and placements | 1,500 | 1,500 |
| Batches to relays | 1,500 | 1,500 |
| Standbys' feeds and publications | 1,400 | |
| Balance reads to relays | 700 | |

We attribute most of the excess in the first two rows to balance reads, which go to the other zones' replicas too. Even without it a batch takes over 30 writes, so the rate of batches is the main lever.

## Changes

| Change | Its own effect, counted or profiled at 200,000/s |
|---|---|
| A ready list of replicas, with a sweep every 10 ms and after each id check | `doWork` outside execution fell from 11.2% to 10.0% of all CPU, in one run each. Whole cycles were still 4.9%, so id checks no longer start a sweep, and the interval is 20 ms. That version has no profile. |
| [Chunk stamps](chunk-stamps.md) | About 2,000 of 30,000 writes a second |
| Chunks are copied only above 20 MB/s | 2,000 writes a second. The client's bursts had made half of the chunks larger than 8 KiB. |
| A token bucket of 500 batches a second | At most half as many batches. By calculation it adds 0.5 ms to the mean latency under load, which is what the stamps save on one machine. |
| Batches below 64 KiB are hashed on the node thread | 400 background tasks a second |

**The gains in CPU time are not established.** A temporary switch changed the variant every 2 s within one unverified run, but other work left the machine at most 3% idle. An overloaded machine
coalesces messages by itself: before any change it made only 500 batches a second. The cells are the microseconds of the node, I/O, worker and log threads for a transfer, as the mean and the range of six periods.

| Variant | 50,000/s | 200,000/s |
|---|---|---|
| All changes | 77 (66 to 86) | 21 (19 to 23) |
| None of the first four | 85 (72 to 95) | 22 (20 to 26) |
| Without the ready list | 80 (68 to 91) | 20 (17 to 27) |
| Without stamps | 86 (79 to 100) | 22 (17 to 26) |
| Without the token bucket | 85 (65 to 124) | 22 (18 to 24) |
| With copies at any rate | 81 (76 to 89) | 27 (18 to 39) |
| Batches 3 ms apart | 87 (67 to 143) | 22 (15 to 27) |
| Results and votes 1.2 ms apart | 77 (69 to 88) | 30 (20 to 61) |

**Wrong guess.** The first ready list swept every replica after any background completion. A ledger node has 800 of those a second, and about 1,000 turns.

## Cold starts

Scratch traffic had only plain transfers with random ids on ample accounts. It now has ordered ids, conditions, references, expiry, many legs, missing accounts and nearly empty ones.
After scratch traffic, a new local cluster got 100,000/s of `domestic` for 10 s. The compilers took 58 CPU-seconds with the old mix and 56 with the new one, and p99 was 1,707 and 649 ms,
in one run each on an overloaded machine. So no gain is established.

The log of compilations shows what remains. In those 10 s at 50,000/s, a gateway still optimized 240 methods, 80 of them Netty's, which scratch traffic never runs. A ledger node optimized 393, and deoptimized 55
times, many of them in code that only a larger state reaches: compaction of the operation log, snapshots of the account table, and id runs.
