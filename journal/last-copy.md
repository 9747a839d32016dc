# A second computation for a ledger's last copy

## Problem

A client gets only what two computations agree on. A lone survivor or standby is one computation, but it must still finish
its sequenced transfers: with nearly empty accounts, transfers on other ledgers wait for them.

## Options

1. **A second standby**, in another zone than the first.
2. **A shadow**: the last copy starts a nested ledger node with its own peer index. It copies the last certified checkpoint
   over a link to its own process, and executes from there. Quorums count it like a standby.

`bin/scenario last-copy --ledger-nodes 1` paused EUR's three replicas under `tight-makers` with nearly empty accounts. Each row is one run, on 32 cores that
other work also used, with load averages of 9 to about 50 at the starts. The rate covers the first 30 s of the fault. The requirement is 95%, with no gap over 1 s.

| Accounts; transfers/s | Option | First EUR read | Rate avoiding EUR | Its longest gap | Refused as `overloaded` | Cores of all standbys | Live heap of one EUR standby |
|---|---|---|---|---|---|---|---|
| 300,000; 20,000 | Shadow | 2.9 s | 100.9% | 78 ms | 1,937 | 0.80 | 95 MiB; 117 in the fault |
| 300,000; 20,000 | Second standby | 0.7 s | 100.6% | 77 ms | 0 | 1.39 | 87 MiB |
| 30 million; 50,000 | Shadow | 5.3 s | 90.0% | 383 ms | 118,831 | 0.79 | 292 MiB; 488 in the fault |
| 30 million; 50,000 | Shadow | 11.6 s | 81.7% | 241 ms | 210,608 | 0.69 | 289 MiB; 488 in the fault |
| 30 million; 50,000 | Second standby | 0.8 s | 100.3% | 53 ms | 96 | 1.82 | 275 MiB |

Detecting paused replicas takes 0.6 s. In the slowest run, copying and loading an 84 MB snapshot took 3.6 s, and executing the input after it 2.2 s.
The remaining 5 s were not profiled. That run also had 14,751 timeouts.

With two standbys, 3 million accounts and 50,000 transfers/s, three of the four cases of `bin/scenario lost-ledger` kept 99.5 to 100.2%, with gaps of 45 to 88 ms.
The load generator of the fourth missed its start time on the overloaded machine, so the final verification did not run. Nothing was measured at 200,000/s.

## Decision

Both. A new cluster has two standbys for each ledger, because only a running computation met the requirement on a large ledger. They cost
0.6 to 1.1 more cores here, and a fifth copy's heap and disk. Any last copy also starts a shadow, which costs nothing until then. A cluster with one standby or none therefore still
finishes its transfers and answers reads, but can miss the 95% until `ledger add-standby` has given it two.

## Wrong guesses and failures

- The shadow alone was expected to suffice, and did on the small ledger.
- The first shadow waited for the first replies of siblings that were down. It now has only its own node as a sibling. The row of 2.9 s precedes that change.
- The relays' comparison of hashes did not end a tie within the 10 s of `ShadowTest`. The node now compares both computations' hashes itself, and also the outcomes
  that peers ask for, because a disputed outcome can leave them without a hash at a common position.
- The first placement of second standbys ignored cores, and put busy ledgers on one-core hosts.

## Not built

- A shadow that always runs would need no change of the layout, but doubles the work of the standby's node thread.
- Rehashing the account table in place needs no second table, but a second, serial implementation of execution, reads and queries.
- Hard links would shorten the copy, but not the load and the execution.
