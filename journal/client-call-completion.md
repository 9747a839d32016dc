# Java calls threw, never completed or overran their timeout

Found by a model's independent test of the clients and connectors.

## Symptom

- A `submit` that blocked on `maxPendingBytes` threw when the client was closed.
- An `Error` from a listener stopped the deadlines of all other calls.
- A `submitAll` with a timeout of 2 s took 10.9 s.
- By reading: `LogReader` ignored an interrupt, and `close` reported a token command in flight as refused.

## Cause

The check for a closed client ran again after the wait, listeners were guarded only against `RuntimeException`, and each frame of a call started a new deadline after its wait.

## Fix

A call checks for a closed client and takes its deadline once, at its start. Every later failure is a result. Listeners are guarded against any `Throwable`. `LogReader` throws on an interrupt, and such a token command fails with `timeout`.

## Cost

A call whose operations cannot all be queued within its timeout now has the rest refused as `overloaded`.

## Test

`HexmoorClientTest.closeRefusesABlockedSubmit`, `errorFromAListenerStopsNoOtherDeadline` and `timeoutBoundsTheWaitForMemory`. Each fails without the fix, as do `interruptEndsTheWaitForALogPage` and `closeLeavesASentRevocationUnknown`.
