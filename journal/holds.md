# Holds

A hold reserves a transfer's debits until a post, a void or the expiry. The engine is fast because a check is one interval on one value, and
an effect is a constant of the operation. Holds had to keep both, and must not slow a plain transfer.

## Checks

A slot's balance is `available`. `held` and `incoming` are in a sparse map beside the slots. Their sum is the account's *reserved* amount.
Every rule then has one form: `available >= minimum` and `available + reserved <= maximum`.

| Check | minimum | maximum |
|---|---|---|
| Debit | The amount less the overdraft limit | None |
| Credit | None | 2^63-1 less the amount, so that no post can overflow |
| Condition | `min_balance` | `max_balance` |
| Close | 0 | 0, which also makes `reserved` 0 |

So a check is still an interval on `available`, whose maximum is lowered by `reserved`. A hold's leg also keeps `reserved` within 2^61. The fast path
passes a credit when the balance is below 2^61 in magnitude, so with that limit it need not read the map, and its code is unchanged.

| Option for undecided holds | Verdict |
|---|---|
| Internal accounts for `held` and `incoming`, with their own queues | Their numbers do not fit a 64-bit key. `max_balance` would also need the sum of three queues. |
| Treat an undecided hold like an undecided update | Least code, but every later check of the account waits. A market maker would take one FX hold for each round trip. |
| Lower every account's ceiling by twice the limit on holds | It changes the outcome of released transfers near 2^63, so old histories would not replay. |
| **The table has the committed changes; a waiting check or read follows the undecided ones before it** | Chosen |

An undecided hold or resolution gives each of its accounts a queue entry with a `HoldChange`. Changes commute, so a commit applies its change to the table
in any order. A read, or a check that must wait, copies the table's values when it is appended. `QueuedHolds` then adds each earlier change that commits.
A check keeps `ReservedBounds` only while holds could change its result, and is a plain interval afterwards. Debits almost never have them. A chain is published up to the
first check that does, so the relay knows nothing of holds.

The costs: an account with an undecided hold has a queue, which takes its plain transfers off the shortest path, and a decided change walks the rest of
its queue if a read or a dependent check is in it. Neither is measured.

## One resolution

A resolution claims the key (a space of its own, 0, the hold's position) on each ledger that has a leg. The id index therefore decides the race, recognizes a
repeat at any age, and finds a hold's state. A conflict is stored as `id_conflict` and shown as `hold_resolved`, so relays need no new outcome.
The key omits the hold's id, because positions ascend and random ids would make every resolution a cold check.

A resolution repeats the hold's legs and makes no check, so it cannot fail and reads nothing but its accounts. Only gateways create one, from a record that two
computations have confirmed. The verifier does compare it with the hold.

**The copy must not outlive the log that it came from.** After a rollback of every disk, a gateway resends its unplaced chunks, and a resolution of a lost hold would
create money. A check in the engine would reject it, but it would still claim the key of a later hold at the same position. Instead the gateway lists the log's current branch id among
the operation's tokens, and the leader refuses any other branch's like a revoked token.

| Option for a late post or void | Verdict |
|---|---|
| Reject it without claiming the key | A late retry of a timely post must find the key, and the id index has no check without a claim. |
| A rejection that releases the funds | Every reader assumes that only `committed` has effects. |
| **It commits, and its effect is the expiry's** | Chosen. `Operation.applyBatchTime` must follow decoding, which `HistoryRecord` and `RecordPage` do. The gateway tells the client `hold_resolved`. |

## Expiry

Replicas report their earliest deadline. A gateway asks one replica for the due holds, reads their records from two, has the leader
advance the log's time past them, and appends the expiries as `system`. The advance comes first, so no clock can make an expiry early. A ledger's gateways wait 0, 200, 400
and 600 ms, so one normally does the work. Nothing tracks the outcome: a hold that stays open is found again.

| Whose clock says that a hold is due | Verdict |
|---|---|
| The gateway's | Built first. In seed 288 the only gateway's clock was behind, and nothing expired. A fast one named a deadline that the leader refused, which stopped its sweep. |
| The replica's | The same faults, on another node |
| **The sequencers', from the leader's heartbeat** | Chosen. It is the clock that decides the expiry, and costs 7 bytes every 100 ms. |

The advance is exempt from the rate limit on time entries, because an operation follows it. With the limit, a cut-off read just before a deadline delayed the expiry by 1 s.
If a page's keys may need the archive, one lookup must succeed first. A lookup for each hold would have been exact, but made a mass expiry 256 times as many queries.

## Reading the hold for a resolution

| Option | Verdict |
|---|---|
| Ask two replicas, once for each request and ledger | The fallback. A member's request has about one hold on each ledger, so this is two queries for each resolution. |
| Cache the holds that the gateway has submitted | The payee is another member, usually on another gateway. |
| Share queries among requests | One undecided or archived position would delay every principal in the batch. |
| **Take the record from the ring of events** | Chosen. A payee learns of a hold from its events, so its gateway has the record, confirmed by two computations and discarded with the log's branch. |

## Where open holds are stored

`OpenHolds` has one part for each account of each open hold. No outcome depends on it. It serves listings, expiry and the budget.

| Table | Verdict |
|---|---|
| Two TreeMaps, by account and by deadline | Built first, at an estimated 320 bytes a part. Not timed. |
| Rows of 48 bytes, with accounts hashed to 8,192 treaps | A listing took O(log n), but each hold and resolution took several cache misses. In a profile of an overloaded `instant` run it was 7.4% of all nodes' CPU, and the busiest Java method. |
| **The same rows, indexed only by the low bits of the position** | Chosen. Holds end in about the order of their start, so the accesses are sequential. A listing scans 2 bytes a part in the pages whose positions can match, and reads the rows of its account. |

Deadlines have no index, only a lower bound for each page, so a resolution pays nothing for them.

| Mechanism | How it covers holds |
|---|---|
| Checkpoint | Account records have `held` and `incoming`. The engine's state ends with the open parts, and a queue entry has flags for its change and bounds. Without holds the bytes are as before. |
| State hash, `DecidedAccounts` | Each change has a term that its opposite cancels, so a resolution may be decided before its hold. `StateHashes` adds it when an undecided operation commits. |
| `UndecidedHash` | It has each undecided change, and a waiting check's bounds. |
| Undo and past reads | A leg's changes to the three amounts are constants of the record. A listing adds the parts that were resolved after its position. |
| Common checkpoints | They have only the account records. `verify --from` therefore trusts the legs of a resolution whose hold precedes its start. |
| Budget | 2% of the heap, at 128 bytes a part. Reports name the principals at their share. Gateways look such a principal's hold up before they refuse it, and between reports admit only a quarter of the free parts. A part's principal is not hashed, since a resolution does not have it. |

## What the tests found

- `HoldExecutionTest` compares the engine with the serial executor while results arrive late and in any order. It found no wrong outcome or read. It did find that two
  replicas' `UndecidedHash` differed when one kept bounds of exactly 0 on a check behind an update; such bounds are now dropped.
- With amounts in units of 2^58, 51 of 3,000 seeds end with a debit settled on only one of two stalled replicas. A resolution adds to `available` without a check. Once it is folded into
  a queue's delta, which is known only modulo 2^64, a rescan's upper bound can wrap around, and the lower bound is lost with it. Logs that resolve no undecided hold, as in a cluster, still
  gave 3 of 1,500 under denser stalls. The cure is a delta with a carry, in every entry and checkpoint. Assuming that a small delta is really small is unsound: `WideBoundsTest` has two debits that sum to 2.
- A statement that starts from the current balance subtracted a hold's legs as if they had moved money. That code and holds were written at the same time, and merged without a conflict.
  No seed showed it; a search for every reader of `legAmounts` did.
- Two seeds required an expiry while injected faults had left all three sequencers' clocks behind. Batch time then stands still, so the simulator now corrects those clocks before it waits.
- The simulator found a hold that was resolved twice. One reader of claims built the key from the operation's `idHigh` instead of `IdKeys.getHigh`, so
  keys that were read back from a history were lost.

## The `instant` workload under overload

One run offered 150,000 payments/s to one 32-core machine, with the treaps and before resolutions had their own queue. It was overloaded: every ledger refused holds for its backlog, and 2,255,224 resolutions
came after their 3 s deadline. A gateway's node thread was 88% busy. Late resolutions are sequenced beside the expiries, so overload adds work. Nothing slows the admission of holds when events
or resolutions fall behind. Undecided holds still give their accounts a queue, and a checkpoint still writes every open part.

## Refusing holds first

The fault was the missing feedback. A late resolution is sequenced beside the expiry, and the loser of the two makes each replica read the winner from its history. Holds were still admitted meanwhile.
At 80,000/s the result's median was 500 ms, and a tenth of the holds failed.

| Signal for refusing a hold | Verdict |
|---|---|
| Resolutions that arrive late | One slow payee would stop every payer. |
| The age of a feed's last record | A feed that waits for a lost ledger would stop the holds of a healthy one. The estimate of the leader's clock is also late by the very backlog that it should measure. |
| The wait of a reader's turn | A principal with many reads could raise it. |
| **The duration of the last feed query, one round of turns, the pages' interval and the hold's own wait** | Chosen. Each is the gateway's own delay. The limit is a twelfth of the hold's remaining time, so long holds are never refused for it. |

The price: on a machine that is starved of CPU, holds with a deadline of 3 s are refused at any rate, although some would have been resolved in time.

Each row is one unverified run of 30 s or less on 32 cores, with 1,000,000 accounts and three gateways. The counts include the cold start.

| Build | Offered | Steal | Admitted/s | Late resolutions | Refused resolutions |
|---|---|---|---|---|---|
| Before, as above | 150,000 | | | 2,255,224 | |
| The refusal, and twice the window for resolutions | 150,000 | 23% | 81,663 | 19,708 | 19,436 |
| Also permits of their own | 150,000 | 23% | 82,892 | 1,067 | 0 |

Resolutions had shared 2,048 permits with approvals and all other queries, which a latency of 200 ms uses up. A client's fence also refused them after any refused hold.

**Generator or cluster.** At 50,000/s the generator's single I/O thread had been 94% busy, so it now has one for each 25,000/s. Under overload those were 28 to 33% busy, and the gateways' node threads 56 to 73% despite
the steal, so the cluster binds. Events are 29% of that thread, holds and approvals 13%, resolutions 8%, feeds 8% and its own sockets 14%. All nodes together took 185 us for a payment in those runs, at which 200,000/s would need 37 cores.
Of all CPU, ledger nodes and standbys take over half, with a flat profile: the map of held amounts 2%, and decoding for feeds 1.5%, which they now skip for an operation on one ledger. That gain was not measured by itself.

Not tried: building pages off the node thread, and held amounts in the account's slot.

### The goal of 200,000/s is missed

At `42a594a5`, on one warmed cluster, with 4 s of warm-up and 6 s of measurement in each run, and at most 2% steal. Every run was verified. The columns have each run's p99, in milliseconds.

| Offered | Admitted/s | Hold on one ledger | FX hold | Event | Resolution | Late resolutions |
|---|---|---|---|---|---|---|
| 25,000 | All | 24; 26; 31 | 39; 44; 54 | 44; 41; 54 | 23; 26; 30 | 0 |
| 50,000 | All | 30; 22; 22 | 47; 35; 35 | 58; 50; 47 | 31; 23; 23 | 0 |
| 200,000 | 122,099; 129,215 | Refusals | Refusals | 986; 795 | 296; 221 | 13; 7 |

Neither lower rate kept every step within 50 ms in all three runs, and halving the rate did not help. An expiry's event has a p99 of about 170 ms, because a ledger is swept every 100 ms.
