# Waiting work that overflows to disk

**Eviction, [fewer predictions](strict-probes-deleted.md) and [checkpoints](checkpoints-with-evicted-operations.md) are built. Archiving past an undecided record is not.**

## Problem

An operation that waits for a lost ledger keeps its heap, and a replica whose heap was full stopped its input until that ledger returned. Admission therefore
[predicts](waiting-work-admission.md) what will wait: probes, two predictors, heap allowances and debit reservations. A prediction cannot see
what is admitted but not executed, nor what a crash forgets, so every mistake in it halted a healthy ledger, and every precaution refused funded transfers.

The invariant is: **waiting work never stops a healthy ledger's input, checkpoints, backup or deletion.** The first two hold, within the limits below.

## Options

These were compared by reading the code. Only the last was built.

| Option | Assessment |
|---|---|
| Keep only sums, and execute the history again (the earlier plan) | Rejected. The replay needs every record since the oldest evicted one, decided or not, so it contradicts deleting that history, and its time follows all traffic of the outage. It also needed stored verdicts and a linear `UndecidedHash`, both changes of format. |
| Summaries in the heap, and on disk later | Rejected. A summary takes about 200 bytes, and an account with a passed leg takes 64 today, so evicting wide transfers would have *raised* the heap. |
| Map the graph to files, or compress it | A constant factor. Certification alone keeps an estimated 350 bytes for each undecided operation. |
| Forget stalled operations, and reopen the replica when the lost ledger returns | Two copies must replay at once to give two verdicts, so the healthy ledger would have an outage at the recovery. |
| Refuse or park operations deterministically, by a record in the log | It needs an outcome that claims no id, or one that is not final, in every reader of the history. |
| Escrow for each account | It makes the probes more exact, but not the allowances, and any other mistake would still halt. |
| **Dump the whole graph in the checkpoint's encoding, and decide it a batch at a time** | No new encoding, no stored format, no version gate, and it runs only where the input would have stopped. Chosen. |

## Step 1: eviction

[The architecture](../docs/internals/architecture.md#eviction) has the rules, and `EvictedOperations` the mechanism. The reasons:

- **All operations go at once.** The evicted ones then precede the graph's, so a queue needs only their sums, and no entry is unlinked from the middle of one.
- **The table omits evicted amounts.** It has the decided balance, so conservation, statements and account pages need no change. The ordinary path of `PlanRunner` is off meanwhile.
- **A stored check has the absolute decided balance before it.** Only outcomes in earlier batches change that. A pass sums them for each account, adds the sum when it loads a batch, and
  stores the batch with the new value. A batch that is added during a pass lists the sums that it already has.
- **An evicted update, or a check behind one, is a barrier.** Later entries of the account stay unbound until no barrier precedes them, so the table's terms are right when a batch is loaded.
- **Passes are needed even with one lost ledger.** Two ledgers that fill up together pause each other, and each evicts operations that only waited for the other.

The earlier open questions:

| Question | Answer |
|---|---|
| The relay's limit on chains | The window publishes chains as the graph does, so the root's truncation applies unchanged. Only an account without earlier evicted entries gets one. |
| The rescan's tighter lower bound | `EvictedSums.lowerBoundGain` keeps it. Outcomes reduce it, and each pass computes it again. |
| Balance reads and exact captures | Reads of an account with evicted entries are refused at once. Exact captures in progress are abandoned, and none starts. |

### What failed

| Attempt | What showed it |
|---|---|
| 2 s for every window, in rotation | A seed with `max_undecided_operations=6` did not recover. The ledgers' rotations were out of phase, and a chain of dependent FX transfers advanced a link in each pass. |
| A long first window and a whole pass after each eviction | With 300 batches a pass took 60 s, during which the lost ledger returned. A pass now waits for at most 2 s, in the batches that are due. |
| One kind of due batch | 8 of 500 seeds with a lost ledger and that limit timed out. A batch with a dropped result waited behind all that were merely new, so it now has half of the pass to itself. |
| 1 s before every eviction | 5 of 200 seeds with a lost ledger and that limit timed out, at 6 operations a second. |
| Settling conditions behind an evicted update | It is sound, but in 29 of 1,500 logs the evicting engine decided more than the other. Their hashes would never have matched. |

### Tests and measurements

`HoldExecutionTest.everyTimeOfEvictionGivesTheSerialResults` evicts at random times and compares with the serial executor. While operations are stalled it also requires the same undecided operations and
state hash as an engine that never evicts. That does not hold for sums near 2^63, nor for a resolution that differs from its evicted hold, which waits for that hold.
`EvictionTest` scripts crashes, a second outage and damaged files. `LostLedgerBacklogTest.burstDuringItsPauseFitsTheSmallestHeap` and
`ForgottenOutcomesTest.burstDuringASlowSyncDoesNotFillTheHeapAfterACrash` were expected failures, and pass unchanged. Seeds with random faults evict when they draw a small `max_undecided_operations`.

With `max_undecided_operations` forced to 6, 400 seeds of `LEDGER_LOST` passed. With 4, 300 seeds with random faults passed, on builds before the last change to the passes.

`bin/scenario stalled-ledger --rate 8000 --accounts 50000 --ledger-nodes 1 --gateways 1 --duration 30 --set heap_mebibytes=384 --set max_undecided_operations=1500` ran once on a machine with a load
of about 60 on 32 cores, before the last change to the passes. About 6,900 operations waited on one replica. The other transfers had 26.5% of their rate in the first 10 s, with a gap of 3.1 s, and 88 to 106% afterwards. They had 98.6%
in the 10 s from the return, and the cluster verified. With a limit of 100 it verified too, but had only 14% in those 10 s. One run of the final code, at a load of 70, verified and was slower at the
return: 39.5% in the first 10 s, a gap of 3.3 s, and 30.4% in the 10 s from the return. Whether the load or the passes cause that is not known; measure it on an idle machine before step 2.

### Limits

- Each time that the graph fills, the input pauses for 200 ms to 1 s. The files are read and written on the node thread, and the time for a budget of gigabytes is not measured.
- Positions and late outcomes stay in the heap, so the input still stops at the budget divided by 28 bytes: 300,000 operations with the smallest.
- An operation that waits for the archive, for its id check, prevents the eviction. A [resolution that waits for its hold](evicted-resolutions.md) no longer does.
- A pass rewrites every batch, even one without a change.

## Plan

1. **Archive and delete past an undecided record** (`UndecidedHistoryTest`). One waiting transfer triggers it, so it matters most in practice. No code exists. By reading, each option changes most readers of the history:

   | Option | What it needs |
   |---|---|
   | Seal with holes, and archive the late outcomes as objects of their own | Replicas must seal equal bytes, so a record in the log must name the holes. Digests, summaries, statements, events, tails, id partitions, `verify` and `restore` must merge the late outcomes. |
   | Upload the decided segments that follow an undecided one, and keep only the undecided ones on disk | Their bytes are already equal on all replicas. `SegmentStore`'s sealed, archived and deleted prefixes become sets, as do the digests, the tree's check for dropped segments, the announcement of deletions and a snapshot's base. One waiting operation in each segment defeats it; probes make that rare once a ledger is saturated, but not before. |

   The second is smaller. With either, the restorable position still needs the lost ledger's last records, which only the log has.
2. Move the files' I/O off the node thread, and the positions to disk. Reservations and probes can go only after that.
3. Evict operations that wait for their id check.

Sums past 2^63 (`WideBoundsTest`) have a cause of their own. A queue and a checkpoint store committed sums modulo 2^64, so a rescan cannot tell +1 from 1 - 2^64. Both need wider sums.
