# An archived hold failed the other posts of its request

Found by a model testing holds on real processes.

## Symptom

In an archive outage, a request posted a new hold and an archived one. Both were refused for 30 s, until the new hold expired.

## Cause and fix

One query read a ledger's holds, and its failure went to every item. Likewise, all items waited for one undecided position. An answer now lists the positions that it has not read, and
[those get queries of their own](resolutions-blocked-archive-reads.md). The local holds are submitted at once.

## Cost

In an outage each archived item fails by itself, so the reply to a request with many of them can take until its timeout.

## Test

`ArchivedHoldsTest.outageFailsOnlyTheArchivedItemOfARequest`. On real processes, the first attempt posted the new hold.
