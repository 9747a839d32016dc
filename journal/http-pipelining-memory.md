# Pipelined HTTP requests exhausted the heap

Found by a model's independent test of the limits.

## Symptom

2,000 connections without a valid token stopped a gateway with a 2 GiB heap, and 250 stopped sequencers and relays with 256 MiB.

## Cause

Queued input was charged only once the current body had been consumed, which is not so for a GET that awaits its token. Short header fields also decode to over 20 times their size.

## Fix

`HttpInput` charges everything that is queued, including the chunks of the current body and the whole buffers that they retain.
`RequestHeaders` keeps only the six fields that a node reads, at most 16 in all, which bounds an incomplete request too.
Leaving bytes undecoded was considered; Netty's server codec does not expose that.

## Cost

While the share of unauthenticated input is full, a body above 16 KiB whose token is not yet cached can get 429.

## Test

`HttpConnectionTest`. Four of its five tests fail without the fix.
