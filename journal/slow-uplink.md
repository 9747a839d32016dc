# A large submission never arrived over a slow uplink

Found by a model's independent test of the clients' fixes.

## Symptom

At 5 Mbit/s with two gateways, a `submitAll` of 1 MB uploaded 19 MB in 30 s, and nothing committed.

## Cause

The ping waits behind the frame, so the gateway seemed silent, and the next connection began the frame again.

## Fix

Each connection that is left for silence doubles the timeout, up to 16 times its value, until a call is answered. The progress of writes cannot be used, because the kernel buffers the whole frame. Released clients keep the defect.

## Cost

If two gateways fall silent in turn with no answer between, the second is left later.

## Test

`ClientSessionTest.uploadThatOutlastsTheFailoverTimeoutArrives`.
