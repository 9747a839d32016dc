# The baseline

The baseline is commit `518963f44826e688500183d170d0dea7252eaaa1`, whose default scheduling rule is textbook locks. All
figures are from an otherwise idle 32-core AMD EPYC machine with one disk and no network delay.

## It runs at full size

```sh
bin/hexmoor cluster start --ledger-count 40
bin/hexmoor bench --workload clearing --rate 1000 --duration 20
```

The 132 processes were ready in 27 s, and opened 30 million accounts in 23 s. The run acknowledged 1,004 transfers a
second with a p99 of 14.3 ms, refused none, and verified. Keep the rate or the window low: at this commit, a backlog of
20,000 transfers makes the replicas spend their time on outcome repair, and throughput collapses.

## Against commit `6709c7e`

The two commits ran alternately, three times each, on a packed cluster with 3 million accounts. Every run verified.

```sh
bin/hexmoor cluster start --ledger-count 40 --ledger-nodes 4 --standby-nodes 2
bin/hexmoor bench --accounts 3000000 --rate max --window $WINDOW --warm-up 5 --duration 8
```

| Commit | Window | Transfers a second | p99, ms |
|---|---|---|---|
| Baseline | 200 | 29,941; 30,470; 31,611 | 16.1; 15.4; 13.9 |
| Baseline | 1,000 | 32,264; 36,799; 34,912 | 98.6; 66.4; 74.6 |
| `6709c7e` | 200 | 36,102; 36,967; 36,341 | 10.5; 9.7; 9.6 |
| `6709c7e` | 50,000 | 1,514,493; 1,470,804; 1,428,808 | 165.0; 166.7; 210.6 |

A window of 200 is bound by latency on both. A larger one only lengthens the baseline's lock queues, so the medians at
the larger windows differ 42-fold. Loopback favours the baseline: with a round trip of 2.5 ms, locks sustain about 1,000
transfers a second ([scheduling rules](scheduling-rules.md)).

## Commit `bf93e40` against `22b9268`

The two ran alternately, three times each, on the same packed cluster. Every run verified and refused nothing.

```sh
bin/hexmoor bench --accounts 1000000 --rate max --window 40000 --duration 12
```

| Commit | Transfers a second | p99, ms | p99 of reads, ms | Longest gap, ms |
|---|---|---|---|---|
| `bf93e40` | 972,725; 1,026,095; 1,075,185 | 101.8; 169.5; 164.1 | 171.6; 70.7; 66.6 | 48; 98; 103 |
| `22b9268` | 1,276,701; 1,123,230; 1,174,236 | 162.8; 171.6; 185.7 | 84.5; 111.5; 92.9 | 127; 99; 154 |

The median rate rose by 14%. The tail latency did not improve.
