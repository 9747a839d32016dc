# The engine checks that a resolution's hold is open

A resolution repeats its hold's legs, and the engine applied them unchecked. One [wrong answer to a gateway](abandoned-standbys-posted-a-lost-hold.md) therefore created money.
Now each leg passes only if its account has a part in an open hold with that position, deadline and net amount. Otherwise the outcome is `hold_not_open`. The serial executor has the same rule.

A replica can execute a resolution before it has the outcome of its hold, above all in a replay of the log.

| Option for an undecided hold | Verdict |
|---|---|
| Pass the leg | The outcome would depend on timing. |
| Stop the input until the hold is decided | A lost ledger would stop a healthy one. |
| Bind the check when the hold is decided, and settle it at the queue's cursor | Behind an undecided update it would wait, whereas a replica that had the outcome in time has passed it. Their hashes of undecided operations would differ. |
| **An unsettled entry that the hold's own entry settles, wherever the cursor is** | Chosen (`WaitingResolutions`). The entry keeps the part's hash in its maximum, so checkpoints and hashes need no new field. A chain ends before it. |

Old logs must replay as they ran, and copies of release 3.0.0 must agree with new ones.

| Option for the start of the rule | Verdict |
|---|---|
| At once | A log that has such a post would no longer replay. |
| A position in the layout | A restore has a new layout, so manifests and every recomputation would need it too. |
| A new tag, or a flag in the operation | Released clients fail on a new tag. A flag changes an id's content, which the published log does not show, so `verify` would expect a repeat for a conflict. |
| **An empty list of approvers after the operation** | Chosen. Gateways append it from cluster version 5 on. It is no part of the content, and every reader already accepts it. |

`verify` needs no such mark: it reported an unchecked resolution of a missing hold as a mismatch before, and still does.

**What remains.** A rejected resolution has claimed the key of its position, because ids are claimed before accounts are read. If a real hold has that position on the same ledger, its own resolutions conflict, and its funds stay held.
The engine also compares parts, not whole holds, so it would accept a balanced subset of a hold's legs; `verify` reports that. Both need a gateway that is wrong in spite of the [branch check](branch-check.md).

**Cost.** Two bytes in each resolution, and one lookup in the table of open holds for each of its accounts. A plain transfer runs none of it. It was not timed.

**Tests.** `HoldExecutionTest`, whose last 150 seeds resolve rejected holds, other positions and other deadlines while results arrive in any order and the replica restarts. `HoldTest.postsAndExpiriesMakeTheReplicasCheckTheirHolds`.
