# Waiting work that overflows to disk

**This is a design. None of it is built, and its figures are estimates.**

## Problem

An operation that waits for a lost ledger keeps its heap, and a replica whose heap is full stops its input. Admission therefore
[predicts](waiting-work-admission.md) what will wait: probes, two predictors, heap allowances and debit reservations. A prediction cannot see
what is admitted but not executed, nor what a crash forgets. Seven [known issues](../docs/known-issues.md) are wrong predictions, in both directions.

If waiting work never stops the input, nothing has to be predicted. The promises of `LostLedgerBacklogTest` must stay:

| Promise | Today | With overflow |
|---|---|---|
| A transfer that depends on no waiting one commits, or gets its rejection | Admission refuses what might wait | Its check needs only an account's bounds, which have a fixed size |
| Every copy takes its input, whatever its heap | The allowance of the smallest heap | No heap is reserved |
| The backlog completes when the ledger returns | It is in memory | It is executed again from the history, a window at a time |

## Options

| Option | Assessment |
|---|---|
| Map `OperationLog`, the decisions and the entries to files | The smallest change of logic. But queues are linked objects, a page fault blocks the node thread, and a checkpoint still encodes every entry. |
| Write them to a file of their own in chunks | No page faults, but a second stored form of an operation, with its checksums, certification, snapshot transfer and migration |
| **Keep only sums, and read the operations from the history again** | The history already has every undecided operation, is certified, and keeps its segments local. Chosen. |

## Design

A replica *evicts* its oldest undecided operations once they exceed the heap's budget. Let the *eviction position* be the last of them. Only
stalled operations are evicted, so a healthy cluster never runs this code.

An evicted operation loses its decision, its entries and its record in the log. What remains is one *summary* for each of its accounts:

| Field | Use |
|---|---|
| Sum of the evicted debits; of the evicted credits; their count | The bounds. They are `PendingSums`' fields, widened to 128 bits. |
| The decided balance before the first evicted check, and that check's position | The start of the replay |
| Whether an evicted operation updates the account | Every later check waits, as it does behind an undecided update |

A later check that the bounds settle never needs more. One that they do not settle waits, and may be evicted in its turn.

An account has at most one summary, so they take at most a fixed number of bytes for each account, whatever the backlog. The account quota
reserves that space for a share of the accounts. Beyond that share, summaries go to sorted runs, and a filter makes a check of such an account a
*cold check*, like that of an old id.

**The replay.** When a result arrives for an evicted position, a second graph executes the history from the oldest evicted operation on, in windows that fit
the budget. It skips accounts without a summary, whose checks have settled. It applies the stored outcome of a decided operation, and evaluates an undecided
one against the exact balance. It publishes reads and chains, and asks for outcomes, as the first graph does. Each decision is subtracted from the summaries, which
narrows the first graph's bounds. A background task reads the windows, so the node thread never waits for the disk.

**Settled verdicts.** A check of an evicted operation may have failed on an account that has no summary, and the replay cannot compute that again. Eviction
therefore stores the operation's own first failure in its record's details, through the journal that takes late outcomes.

**Results for evicted positions** beyond the window are dropped. The window fetches them when it gets there. An evicted operation that could be decided thus waits
for the stalled ones before it, which would break the first promise for its dependents. So the replay makes passes: a window whose operations all still wait is
evicted again, and the next one is loaded. A pass starts only after a result has arrived for an evicted position. It skips the windows without one, by a bit for each history block.

**Checkpoints** store the summaries and the eviction position in place of entries. Replicas evict at different times, so `UndecidedHash` must not depend on the form:

| Term | Treatment |
|---|---|
| Verdicts and amounts of an operation | They are a sum already. Eviction adds the terms to a total, and the replay subtracts them. |
| The interval of a waiting check | The same |
| The decided balance before a waiting check | It changes as earlier operations are decided. The term must become linear in it, with one weight for each account, which the summary keeps. |

Restore's recomputation and the migration execute records, and read no graph, so they need no change.

**Admission** keeps one rule: a gateway refuses a principal's operations on a ledger while the history bytes that its undecided operations pin exceed its
share of a disk quota. The rule may be late by any amount that the disk's reserve covers, so it needs no probe.

## What it deletes

`WaitProbes`, `WaitPredictor`, `StalledAccounts`, the saturated accounts and heap allowances of the replicas' reports, the gateways' probes, deferrals and
reservations, the early sync, and the cap on undecided operations.

## Order of work

1. Make the decided balance's term of `UndecidedHash` linear.
2. Evict operations whose own checks all passed. They need no replay of balances, only their amounts, and they are the burst that allowances exist for. Delete the allowances and the early sync.
3. Evict waiting checks, with the replay. Delete the probes and reservations.
4. Move summaries to runs.

## Open questions

- The relay's root also holds chains, and drops them at its limit. A window must be smaller than that limit, or the replay does not advance.
- A rescan finds tighter bounds than the tail's. Eviction must keep its gain, or transfers that commit today would wait.
- A balance read of an account with a summary needs no queue: it can be refused at once, and repeated. A capture of exact balances would wait for the whole stall, as it does today.
