# Unread small replies exhausted a gateway's memory

Found by a model's independent test of the limits.

## Symptom

Eight connections that read no PONG stopped a gateway with 512 MiB, far below the limits on unread output.

## Cause

A link counted the 5 bytes of a frame, and held up to 2,048.

## Fix

Every link counts each buffer's capacity and 512 bytes for its objects.

## Cost

Queues of small messages reach their limits sooner, also between nodes.

## Test

`LinkTest.queuedBytesCountTheMemoryOfSmallMessages`.
