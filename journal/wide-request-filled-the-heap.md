# One request of wide transfers exhausted a gateway's heap

Found by a model testing the documented limits on small heaps.

## Symptom

680 transfers of 1,024 legs, a body of 30 MiB, stopped a gateway with 128 MiB, even from a `read` token.

## Cause

A request reserved its body and at most 8 MiB more, because the number of its elements is limited. Their legs were not counted, and each parsed leg has an object and a string.
The budget's floor of 48 MiB also exceeded small heaps.

## Fix

The parser reports each transfer's heap, and the request reserves what exceeds its first estimate. One that exceeds the whole budget gets 413, because 429 would be retried forever.
Below a heap of 128 MiB the budget is three eighths of the heap.

Sharing the ledger codes' strings would halve the heap of a leg. It was not built: codes are chosen by the client, so the estimate would still have to count them.

## Cost

One pass over each transfer's legs. An ordinary request stays within its first estimate, and takes no further lock.

## Test

`RequestMemoryTest`, which also compares the estimate with the real heap. `HttpServerTest.answersPipelinedRequestsInOrderIncludingRefusedOnes` expected 429 for a body that exceeds the whole budget, and now expects 413.
