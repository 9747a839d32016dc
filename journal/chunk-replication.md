# Replicating chunks from the gateways

**Problem.** At 2,000,000 transfers/s the leader sent three copies of the log, 227 MB/s, and every follower and root
relay depended on one stream of 75 MB/s. Some pairs of machines carried less ([cluster-latency.md](cluster-latency.md)).

| Option | Verdict |
|---|---|
| A follower feeds the leader's relay | Built in `64028b1` and removed. It saved a third of the leader's output and gained nothing. |
| Several connections between two nodes | Not built. The leader would still send three copies. |
| A log of chunk ids, with chunks stored and certified separately | Not built. Durability, the restart rule, retention and repair would each cover two kinds of data. |
| Several sequencer groups and a merge | Not built. The slowest group would set the latency, and the leader's thread is only 30% busy. |
| **Copies from the gateway, and ids on the wire only (chosen)** | The receiver restores each message before Raft or the relay sees it. No file format, commit rule or model changes, and a lost copy costs only time. |

An id includes the checksum of the records, so a damaged copy is a missing one and is fetched again.

## Measurement

The cluster had 42 machines with 132 cores: 3 sequencers with four, 3 relays with six and no leaves, 6 gateways with four,
9 ledger nodes a zone and 3 standbys. Steal time varies by the second, so a temporary switch changed the mode every 4 s within
one unverified run. Each row covers three or four such periods, without their first second.

| Offered /s | Copies go to | Leader's output | A gateway's output | Append to placement, p50 / p99 | Median of the seconds' p99, by generator |
|---|---|---|---|---|---|
| 1,400,000 | Nobody | 154 MB/s | 11 MB/s | 7 / 17 ms | 35, 36, 34, 35 ms |
| | Followers | 47 MB/s | 27 MB/s | 6 / 14 ms | 34, 34, 33, 33 ms |
| | Followers and roots | 4 MB/s | 53 MB/s | 6 / 15 ms | 37, 34, 36, 34 ms |
| 2,000,000 | Nobody | 227 MB/s | 15 MB/s | 8 / 22 ms | 47 to 56 ms |
| | Followers | 81 MB/s | 40 MB/s | 6 / 17 ms | 61 ms or more |
| | Followers and roots | 8 MB/s | 74 MB/s | 6 / 13 ms | 37 to 51 ms |

At 1,400,000/s the modes are equal within the noise. At 2,000,000/s USD shed load in all three modes, so the last column is
weak evidence, and the second mode happened to meet USD's stalls. The placement times do not depend on USD. Copies cost a
gateway about a quarter of a core, and a root under 3% of its thread at 1,400,000/s. Fewer than 40 of 3,300 chunks a second were fetched.

Copies now also need [a high rate](batch-cost.md#changes). The threshold of 8 KiB was not tuned. With six gateways it corresponds to about 750,000 transfers/s, below which the
first rows show nothing to gain.

**Wrong guess.** We had blamed the refusals at 2,000,000/s on the single stream. On these machines the stream kept up
even without copies. The gateways' metrics named USD as the stage that shed: its second-fastest replica was 70 to 100% busy.

Four tick settings alternated in one more run (the relay's tick at 60%, 100% and 170%, and the gateway's and the results'
at 60%). Steal time of up to 77% on two gateways and one USD machine outweighed any difference, so the defaults stayed.
