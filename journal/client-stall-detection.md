# The Java client stayed on a gateway that could not serve it

Found by a model's independent test of the connectors.

## Symptom

Beside a healthy gateway, every call failed for clients that only read, also read the position, had a short timeout, or did not retry refusals.

## Cause

One timer served all calls. It ran only while operations were pending, any reply reset it, and so did each new call. It was checked only in a tick, which a call that is refused at once never reaches.

## Fix

`StallDetector` keeps each kind of call apart, and counts failures across calls. The session also checks it before a new call.

While a ledger is lost, every gateway seems stalled. Other replies no longer hide that, so a long query could have restarted every 3 s without end. A query that has been restarted once therefore postpones the next move.

## Cost

A client whose calls of one kind all concern a lost ledger changes gateway every 3 s.

## Test

`ClientSessionTest.leavesAGatewayThatRefusesEachCallBeforeAnyTick`, `positionReadsHideNoStallOfAnotherKind` and `waitingOperationRestartsAQueryOnlyOnce`.
