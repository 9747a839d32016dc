# One old retry at the start of an archive outage stalled its account

**Found by.** A model's independent test of the history and the archive, on unchanged processes.

**How it showed.** A transfer with a random id was resent just after MinIO became unreachable. Until the outage ended, a fresh debit of its account, that
account's reads and the ledger's totals waited.

**Cause.** The intervals that tell a gateway which ids to look up held only sealed ordered ids. All others were looked up only once a probe had failed, up to 4 s
into the outage. A sequenced retry cannot be withdrawn, and its amounts stay in the bounds until its original is read. The mistake, sequencing an id that may
need the archive, had five forms:

| Form | Fix |
|---|---|
| Unordered ids, those of open partitions, and those of format version 2 that are never sealed | The intervals cover every id through the deleted position, which is now their version. |
| The gateways learned of a deletion after it | A replica announces it 2 s ahead. |
| A gateway that had just started had no intervals | It looks up every id until it has them. |
| A lookup was skipped after 0.5 s in the queue, unless the outage was known | It is never skipped for such an id. |
| A lookup that no replica answered was admitted | It is refused, if the id is in the intervals. |

| Rejected, by reasoning | Why |
|---|---|
| Keeping each deleted record's whole id on local disk | It proves only that the id is in use. The retry stays undecided, so totals, log pages and sealing still wait. Segments that are already deleted would need a migration. |
| Keeping a digest too | [64 bits are not exact](old-retries.md), and 256 are nearly as large as the record. |
| Probing the archive more often | It shortens the window, and does not close it. |

**Cost.** Once a live replica has deleted history, or is still backfilling, every fresh unordered id of its ledger takes a round trip to one replica before it is
sequenced, and past the filter two more reads there. We did not time it against the old code. In one run on a busy machine, with one gateway, 384 MiB heaps and one principal, 20,000 random ids a second were all admitted; of
200,000 a second, 5% were refused. A principal has about 6,000 lookups in flight on a gateway. [The same path during an outage](old-retries.md) took the gateways' threads from 26% to 42% busy.
When the asked replica stops, such ids wait 100 ms for the next. Fresh ordered ids are outside the intervals, and cost what they did. A deletion can start 2 s later.
`ID_INTERVALS` ends with a position, which earlier releases ignore.

**Tests.** Seven cases of `OldRetryTest` failed before the fix, among them `retryAtTheStartOfAnOutageStallsNoFreshTransfer`, and
`Version2IdsTest.intervalsForTheGatewaysCoverTheOrderedIdsOfOpenPartitions` covers the old ids. The process test now holds. Five existing cases need sequenced
retries; they keep their assertions, and `EmptyIdCovers` gives their gateway empty intervals.

**Second fix.** Replicas of the previous release omit unordered ids from the intervals, so the stall remained during the upgrade. A gateway now ignores their intervals, and looks up every id of a ledger until
an upgraded replica has sent its own. That replica has every other id locally. The cost is a lookup for each ordered id too, while a gateway is upgraded and no live replica of the ledger is.
A gateway that is not yet upgraded still has the bug.

`retryAtTheStartOfAnOutageDuringAnUpgradeStallsNoFreshTransfer` imitated such replicas by empty intervals in the new format, which no gateway can tell from true ones. It now gives a restarted gateway the previous release's format.

## With only replicas of the previous release

Their covers have no position, so `ArchivedIds.coversId` is true for every id, and an upgraded gateway looks every operation up until one replica of that ledger is upgraded. That is the safe side.
On real processes, with one upgraded gateway and all other nodes at `d98f370`, 2,500 fresh transfers committed, also with one replica paused and with the archive down. 600 old retries got their results,
100 were refused during the outage, and 8,500 distinct ids were credited exactly once.
