# What the fixes cost in speed

Several fixes touch the path of a transfer: the keyed id hash, the account checksums, the check of forwarded outcomes, the heap credits,
and the sizes of queued buffers. They were timed together against `d98f370`, not one by one, on one 32-core machine.

At 200,000/s of `tight-makers`, `327efd5` took 862 to 938 s of CPU time against 849 to 926 s. `8d9f263` is within the earlier build's range.
`8aed19ef`, which also compares reads and outcomes between replicas, took 989 to 1,020 s against 852 to 959 s in three alternating runs, a mean of 12% more.
Its p99 was 9.7 to 10.0 ms against 8.1 to 9.8 ms.
`3fde87b3`, whose relays decide from reads, took 1,030 to 1,106 s against 865 to 967 s, a median of 17% more. Its single-ledger p50 was 4.8 to 5.5 ms against 4.2 to 4.5 ms,
and its p99 10.0 to 17.0 ms against 8.7 to 9.9 ms.
`395ce6f6` adds a [round trip for each batch's time](clock-rounds.md) and the roots' votes on FX outcomes. It took 1,114 to 1,139 s against 899 to 974 s, a median of 22% more.
Its single-ledger p50 was 5.4 to 5.8 ms against 4.4 to 4.7 ms, and its p99 11.5 to 13.0 ms against 9.4 to 10.5 ms. In three earlier runs of `7e04654c`, the median of the
sequencing stage grew by 0.5 ms, and one run had a p99.9 of 44 ms against 14 ms.
With deleted history, `1b315c2` has about five times the p99, and 7% more CPU time. That is where random ids now need lookups.
[That release's page](figures-2.0.0.md) has those figures. At that rate a cost for each transfer can hide in the nodes' fixed costs.

A closed loop of `clearing` (`--rate max`, 20 s, 1 million accounts) gave no usable comparison. The rate followed the time that the
machine waited for its host's processors, and not the build:

| Build | Transfers/s | Seconds of waiting for the host |
|---|---|---|
| `d98f370` | 721,000; 614,000; 504,000 | 164; 380; 264 |
| `3e3058a` | 942,000; 454,000; 822,000 | 100; 379; 116 |

The costs in availability and format are in each bug's entry, and in the [changelog](../CHANGELOG.md#breaking-changes-in-200).
