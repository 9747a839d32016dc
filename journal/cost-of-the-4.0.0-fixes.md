# What the fixes of 4.0.0 cost in speed

An earlier round of fixes lost 40% of the rate unnoticed, so this one is timed against `22598a6b` (3.0.0) as it goes.

```sh
bin/hexmoor -d DIRECTORY cluster start --ledger-count 40 --ledger-nodes 2
bin/hexmoor -d DIRECTORY bench --accounts 3000000 --rate max --window 50000 --warm-up 14 --duration 12 --verify results
```

The builds alternated on an otherwise idle virtual machine with 32 cores and an ext4 disk. Each run's results matched the published order; none was replayed.

| Series | Build | Closed loop, thousands of transfers/s | Ratio of the medians |
|---|---|---|---|
| 1 | `22598a6b` | 587; 537; 539 | |
| | `a7a653c4`, with the fixes for sites, clocks, marks, stale copies, fences and eviction | 777; 687; 547 | 1.28 |
| 2 | `22598a6b` | 628; 692; 669 | |
| | `acf65ef3`, also with those for principals, quotes and scopes | 595; 638; 596 | 0.89 |
| 3 | `22598a6b` | 571; 798; 566; 621; 569 | |
| | `acf65ef3` | 594; 555; 703; 583; 564 | 1.02 |

Series 2 first ran 200,000/s for 8 s after 15 s of warm-up, and then warmed the closed loop up for 8 s. At that rate the p99 was 26.2, 13.2 and 14.2 ms on `22598a6b`, and 14.0, 14.3 and 11.9 ms on `acf65ef3`.

Runs of one build differ by up to 40%. Over series 2 and 3 the medians are 624,000 and 594,000/s, or 0.95, so a loss of up to about 10% is not excluded. The fixes were timed together, not one by one.
`bench` uses an unscoped token and the binary protocol, so it does not cover [scopes](wide-scopes-slowed-the-gateway.md), holds or HTTP.
