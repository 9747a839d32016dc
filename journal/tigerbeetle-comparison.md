# Comparison with TigerBeetle

The aim is five times TigerBeetle's throughput on one machine, with three replicas each and the same cores, disk and mix.

## Result

Three alternating repeats of 12 s with 1 million accounts, all verified; a time limit cut off the third run with ordered ids
on 32 cores. The 8-core runs came first, and predate the gateway's pacing of closed loops.

| Machine | Hexmoor | TigerBeetle, random ids | Time-ordered ids |
|---|---|---|---|
| 8-core virtual machine; one ledger node a zone, window 28,000 | 216,469; 211,376; 124,542, with refusals | 59,952; 56,652; 60,398 | 123,587; 122,171 |
| Idle 32-core machine; `--ledger-nodes 4 --standby-nodes 2`, three gateways, window 40,000 | 923,445; 1,254,487; 1,014,182 | 39,286; 56,184; 50,093 | 99,232; 89,453 |

On 8 cores the ratio is 3.5, and 1.7 against ordered ids: eleven JVMs share the cores, and one thread runs a zone's 40
ledgers. On 32 it is 20 and 11, because TigerBeetle cannot use the further cores. Its earlier best single runs on that
machine, 91,000 and 129,000 below, would give 11 and 8. Its settings were not tuned again on the idle machine.

## Method

The systems alternate, each on fresh data, in a closed loop over loopback. The load generator shares their cores. Both acknowledge a transfer once two of three log copies are durable.

- **Hexmoor** runs 40 ledgers with `--ledger-nodes 1 --gateways 1`, under `bench --workload clearing --rate max --window 28000 --batch-reads`. The warm-up is 10 s, and a serial replay verifies the run.
- **TigerBeetle** is commit `52ad553f9`, which is 0.17.8 plus unreleased changes, in its release mode (`ReleaseSafe`) with direct I/O. A driver feeds its Java client from `TransferGenerator` and `Population`, with the same shares of retries and reads. The warm-up is 2 s, since it has no JIT compiler. Afterwards the driver compares up to 8,000 balances on each ledger, the makers' included, with the sum of the acknowledged results.

An FX transfer becomes one linked chain of 3 to 5 TigerBeetle transfers and counts once, so a transfer averages 1.46 events. Accounts have `debits_must_not_exceed_credits` and are funded from an issuer on each ledger. Retries do not count.

The workload's ids are random 128-bit numbers; within a chain they are consecutive. A second variant has ascending ids, like the time-ordered ones that TigerBeetle recommends.

## Settings tried

These are single runs of 6 to 10 s with 1 million accounts, on a 32-core AMD EPYC virtual machine whose cores and disk served other work. The load average ranged from 4 to 76, and the noise is as large as most differences. They do not establish a ratio between the systems.

TigerBeetle's baseline is batches of 8,189 events (the maximum), 4 clients, a grid cache of 1 GiB, random ids, and reads collected into full batches. *Tuned* adds `--experimental --commit-stall-probability=0/10 --cache-accounts=512MiB`.

| Change from the baseline | Load average | Transfers/s | p50 (ms) | p99 (ms) |
|---|---|---|---|---|
| None | 4 | 41,000 | 456 | 1,318 |
| 1 client | 17 | 39,000 | 140 | 194 |
| 2 clients | 8 | 51,000 | 208 | 300 |
| Batches of 2,048 | 13 | 54,000 | 91 | 174 |
| A read request after every batch | 22 | 72,000 | 155 | 239 |
| Tuned, two runs | 12; 56 | 63,000; 63,000 | 340; 341 | 449; 449 |
| Tuned, a read request after every batch | 76 | 53,000 | 209 | 452 |
| Tuned, 8 clients, 1 GiB for compaction | 12 | 62,000 | 692 | 900 |
| Grid cache of 4 GiB | 4 | 91,000 | 229 | 345 |
| Grid cache of 4 GiB, time-ordered ids | 4 | 129,000 | 164 | 268 |
| Tuned, 4 GiB, pinned to 8 cores | 70 | 42,000 | 441 | 1,372 |
| The same with time-ordered ids | 70 | 115,000 | 171 | 448 |

The comparison uses full batches, 4 clients, the tuned options and 4 GiB. Three replicas with the recommended 16 GiB or more each would not fit in 32 GiB.

| Hexmoor, one gateway | Load average | Transfers/s | p50 (ms) | p99 (ms) | Refused |
|---|---|---|---|---|---|
| 1 ledger node per zone, window 100,000 | 35 | 517,000 | infinite | infinite | 10,500,000 |
| 1 ledger node per zone, window 28,000 | 23 | 678,000 | 34 | infinite | 1,100,000 |
| 2 ledger nodes per zone, window 28,000 | 44 | 545,000 | 44 | 153 | 0 |
| 1 ledger node per zone, window 28,000, pinned to 8 cores | 70 | 157,000 | infinite | infinite | 3,800,000 |
| The same without load shedding | 65 | 171,000 | 141 | 383 | 0 |

A larger window was expected to add only latency. Instead the gateway sheds load when the delay stays above its target, and the closed loop replaces each refusal at once. A large `gateway_overload_grace_millis` turns shedding off.

## Differences in the work

| Aspect | TigerBeetle | Hexmoor |
|---|---|---|
| Cores | One per replica, so most of the machine stays idle | All |
| Data per transfer | 128 bytes per event, and secondary indexes for its queries | A compact record on each participating ledger, and an id index |
| Accounts | On disk behind a cache | In memory |
| Copies | Three of the log and the state | Three of the log; three replicas and a standby of each ledger |
| Transport | Plain TCP with checksums | TLS, and token authorization |
| Reads | Batches of up to 8,189 | One batch per millisecond and thread |
| Latency | From sending a full batch, so the time to fill it is left out | From generating the transfer |
| Result | After the primary executes it | After the first replica executes it |

One disk serves three TigerBeetle replicas that are designed to have one each. Their files took 14 to 17 GiB after a million accounts and 10 to 12 s of load in the faster runs, which limits the duration on a small disk. Hexmoor took 3.8 GiB for 10.4 million operations. Runs this short show neither system's steady state with a large history.
