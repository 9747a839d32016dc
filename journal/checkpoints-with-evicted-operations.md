# Checkpoints while operations are evicted

## Problem

A replica with [evicted operations](waiting-work-overflow.md) took no checkpoint, and confirmed none of a sibling, until the lost ledger returned. Every restart or rebuild replayed the whole outage.

## Options

These were compared by reading the code. Only the last was built.

| Option | Assessment |
|---|---|
| Merge the batches into the checkpoint's one graph | No new format, but the encoding and its certification take an estimated 550 bytes of heap for each operation, which is what did not fit. |
| Run `StoredGraphCheck` over the batches | It carries bounds for each account and a verdict for each operation, so its heap grows too. |
| **Copy the batches, and certify them only while they do not change** | Stalled operations rarely change. Their hash takes 8 bytes each, and is computed from the stored bytes. Chosen. |

[The architecture](../docs/internals/architecture.md#eviction) has the rules. The reasons:

- `BatchHasher` gives the terms of `UndecidedHash`, so an evicting replica and one that never evicts confirm each other, with the same messages.
- Any outcome or verdict changes that hash. One comparison therefore shows whether a pass has changes to carry forward, whether the copy is still valid, and whether the certification must be abandoned.
- The batches are blocks of the checkpoint's file, so snapshots, renames and the chain checksum cover them.
- The archive gets no such snapshot, because a restore delivers each outcome once and a stored batch would miss it.

## A bug that the new test found

With other random draws, `HoldExecutionTest.everyTimeOfEvictionGivesTheSerialResults` failed. So did 28 of 3,150 logs on the earlier code: a funded debit stayed undecided on the evicting engine.
A rescan needs two calls, and a window that waits for nothing ended before the second. A loaded window is now rescanned at once, and 4,150 logs pass.

## Tests

`EvictionTest` restarts from such a checkpoint, copies it as a snapshot, and evicts during a checkpoint. `HoldExecutionTest` restarts at random times, and compares the verdicts' hash with an engine that never evicts.
`LEDGER_LOST` now draws small limits and power losses: 300 seeds passed with 2,204 evictions, before the rescan's fix. After it, 120 seeds with random faults and `max_undecided_operations=6` passed.

`bin/scenario stalled-ledger --rate 4000 --accounts 50000 --ledger-nodes 1 --gateways 1 --duration 40 --set heap_mebibytes=256 --set max_undecided_operations=300 --set checkpoint_interval_millis=3000` ran once, at a load of
about 140 on 32 cores. About 3,950 operations waited on one replica, which misses the scenario's 8,000. The other transfers had 11% of their rate in the first second and 99 to 129% afterwards, with a longest gap of 262 ms.
They had 101% in the 10 s from the return. The live heap grew by 0.7%, and the cluster verified. The run did not count checkpoints.

## Limits

- No checkpoint starts while a resolution in the heap waits for an evicted hold, or while every pass finds a change, as when the lost ledger has just returned.
- Each checkpoint copies all batches, a batch in each step of the node thread. A restart writes them and reads their records on that thread.
