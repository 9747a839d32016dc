# Archived holds with one deadline stopped all expiry

Found by a model testing holds on real processes.

## Symptom

With 30 ms for each GET, none of 140 due holds in different archived segments had expired after 90 s, nor had a new hold. `status` reported no problem.

## Cause

A sweep read a page of records in one query, serially, with a timeout of 2 s. The timeout discarded the page, and the next sweep started with the same one.

## Fix

The sweeps for new deadlines and for retries read only local records. A separate sweep reads the others, [one block for each query](resolutions-blocked-archive-reads.md), and submits each block's expiries as they arrive.

A queue of archived positions was the first design. It needs a bound, and holds in lost segments would fill that for good. A sweep has only a cursor.

## Cost

Up to 8 parallel reads of the archive for each gateway and ledger while archived holds are due.

## Test

`ArchivedHoldsTest.slowArchiveExpiresAllAndDelaysNoNewHold`, with 30 and 300 ms. On real processes all 140 expired, with 1,430 GETs, and the new hold was released 0.1 s after its deadline.
