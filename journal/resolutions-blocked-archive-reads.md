# One request for resolutions blocked all archive reads

Found by a model testing holds on real processes.

## Symptom

A request with 1,000 arbitrary archived positions timed out after 1 s. Another member's read of its own archived hold then failed for 39 to 50 s, with 30 ms for each GET.

## Cause

One query read all positions on the node's archive thread, and never checked whether its caller still waited. The timeout released the permit, but not the thread.

## Fix

A query for hold records now has an extent. The first reads only local records. Each further one reads one block, on the threads for single records, where principals take turns.
`HoldRecordReader` sends at most 8 at once for a request and ledger, and none after its deadline.

## Options

- Authorizing before the read is not possible: only the hold's record names its resolver, who may have none of its accounts in scope, and a retry must be answered after the hold has left the table of open holds.
  So an unauthorized item still costs a block, within its principal's turn and its request's timeout.
- A time limit within one query would keep the reads serial, and replicas would stop at different positions. One block needs no clock.

## Compatibility and cost

The extent is an optional field. A replica of 3.0.0 ignores it and answers for all positions, which confirms any partial answer. A gateway of 3.0.0 gets complete answers, and the replica stops reading when that query ends.
An archived or undecided hold takes one more round trip.

## Test

`ArchivedHoldsTest.requestForManyPositionsTakesTurnsAndEndsWithItsCaller`. On real processes, the other member's read took 0.2 s.
