# A large submission never arrived over a slow uplink

Found by a model's independent test of the clients' fixes.

## Symptom

At 5 Mbit/s with two gateways, a `submitAll` of 1 MB uploaded 19 MB in 30 s, and nothing committed.

## Cause

The ping waits behind the frame, so the gateway seemed silent, and the next connection began the frame again.

## Fix

Each connection that is left for silence doubles the timeout, up to 16 times its value, until a call is answered. The progress of writes cannot be used, because the kernel buffers the whole frame.

That was incomplete. A second independent test found that at 2 Mbit/s the 3 s stall timeout restarted the frame instead, and at 400 kbit/s the gateway's 15 s limit for one frame.
The client now sends frames of about 16 KiB, whose results show progress to every timer. The same submission then took 6.8 s at 2 Mbit/s and 13.6 s at 1 Mbit/s. Released clients keep the defect.

## Cost

If two gateways fall silent in turn with no answer between, the second is left later.

## Test

`ClientSessionTest.uploadThatOutlastsTheFailoverTimeoutArrives` and `batchWhoseUploadOutlastsTheStallTimeoutCommits`.
