# The engine accepts a post of a balanced subset of a hold's legs (open)

**Found by** reading, when the [check of open holds](resolutions-of-open-holds.md) was added, and reproduced on the engine alone.

**How it shows.** A post of two of a hold's four legs commits. The other two stay held, and their later resolutions conflict. Totals are conserved, and `verify` reports the post.

**Cause.** Each leg is compared with its account's part in the hold, and no part describes the whole hold.

**Not fixed.** Only a wrong gateway creates such a record, which is outside the [fault model](../docs/guarantees.md). It could as well omit the mark that requests the check, or debit any account. No option below was built.

| Option | Verdict |
|---|---|
| Count the hold's parts on each ledger | Misses a subset that omits a whole ledger, and parts that are still undecided |
| Store a hash of all legs in each part | Holds in checkpoints of cluster version 4 have none, so a copy that loads one and a copy that replays would decide differently |
| The same, for holds whose record has a mark of cluster version 5 | Sound. A resolution can be decided before its hold and must cancel its hash, so it needs the mark too. That changes both records, checkpoints, the state hash and the serial executor |

**Test.** `SubsetResolutionTest.postOfABalancedSubsetOfTheLegsIsRejected` is an expected failure, and `postOfAllLegsCommits` its control.
