# What the fixes of 4.0.0 cost in speed

An earlier round of fixes lost 40% of the rate unnoticed, so this one is timed against `22598a6b` (3.0.0) as it goes.

```sh
bin/hexmoor -d DIRECTORY cluster start --ledger-count 40 --ledger-nodes 2
bin/hexmoor -d DIRECTORY bench --accounts 3000000 --rate max --window 50000 --warm-up 14 --duration 12 --verify results
```

The builds alternated on an otherwise idle virtual machine with 32 cores and an ext4 disk. Each run's results matched the published order; none was replayed.

| Build | Closed loop, transfers/s | Its p99, ms |
|---|---|---|
| `22598a6b` | 587,000; 537,000; 539,000 | 204; 242; 334 |
| `a7a653c4`, with the fixes for sites, clocks, marks, stale copies, fences and eviction | 777,000; 687,000; 547,000 | 151; 197; 287 |

No loss shows. No change aimed at speed, and runs of one build differ by up to 40%, so this is no gain either. The fixes were timed together, not one by one.
`bench` uses an unscoped token and the binary protocol, so it does not cover [scopes](wide-scopes-slowed-the-gateway.md), holds or HTTP.
