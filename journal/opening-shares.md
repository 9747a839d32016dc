# A member's share of the account quota

**Problem.** Each gateway counted a `member_admin`'s openings in memory. Every rolling restart therefore granted half of what was still free again, and a few of them let one member take nearly the whole quota.

| Option | Verdict |
|---|---|
| Replicas count the openings of each principal | Exact, but a new section of every checkpoint and state hash. The share covers all ledgers, so each report would need all counts, not only the refused principals. Not built. |
| The leader logs the counts with the quotas | Every no-op would have up to 15,000 counts, or need a second kind of incremental update. Not built. |
| **Each gateway saves its own counts** | Chosen. The rule already gives each gateway an equal part, so no message changes. |

The file is replaced in the background at most ten times a second, and before a graceful stop. A crash forgets the openings since the last save, and a new or emptied gateway counts from zero.
The quota itself is exact in either case, because it follows the replicas' counts.
