# Invalid elements exhausted a gateway's heap

Found by a model's independent test of the limits.

## Symptom

1,000 bodies of 20 KB, each with 10,000 invalid elements, stopped a gateway with 512 MiB.

## Cause

A request reserved four times its body, but a 2-byte element becomes a result, a message and its JSON.

## Fix

Directly after the parse, a request reserves 768 bytes for each refused element, or gets 429 with nothing submitted. The number of JSON threads bounds what exists before that. Reserving the worst case before the parse would have charged every valid 20 KB body several megabytes.

## Cost

None for valid requests.

## Test

`HttpServerTest.reservesTheRefusalsOfInvalidElements`.
