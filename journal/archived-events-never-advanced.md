# A cursor in archived history never advanced

Found by a model testing events on real processes.

## Symptom

With 100 ms for each GET, a reader behind 130,000 archived transfers of other members got 20 empty pages with one cursor in 100 s. The replicas downloaded over 2 GiB, and no page reported a problem.

## Cause

A part ended only by its selected bytes or its number of records. The gateway replied before that, and discarded the query. Log pages had no time limit either, and a statement's cost limit allowed about 128 requests.

## Fix

All three end at a `ScanDeadline`: after 500 ms, or an eighth of the remaining timeout, or with their caller. A part of events or of the log first uses what it has read ahead, and also ends before an unreadable segment.
A page that has stopped waiting for a query lists its ledger as unavailable.

A limit on the number of requests would need no clock, but one that suits 30 ms takes ten times as long at 300 ms. The simulator's clock stood still within a task, so it could not show a time limit.
A query task's archive calls now advance its clock.

Account pages and totals at an old position, and the first balance of a statement with a `from` time, come from a whole checkpoint. They have no partial result, and are unchanged.

## Cost

Pages of old history are shorter, and each starts with a read of a single block.

## Test

`SlowArchiveScanTest`, with 30 and 300 ms. Without the fix, its cases with 300 ms fail. On real processes, the reader reached its payment.
