# Oversized headers made nginx fail every member's requests

Found by a model testing the shipped proxy configurations.

## Symptom

A few POSTs with over 8 KiB of headers, a body and no token took all three gateways out of nginx's service. Every other client got 502 for 2 s.

## Cause

After a decoding failure, Netty's decoder discards the rest without emitting a message. `HttpConnection` lingered only after it had seen a dropped message, so it closed a socket with unread input, which resets it.

## Fix

A decoding failure counts as dropped input, and lingering follows the socket's reads in place of the decoder's messages.
`max_fails=0` in nginx was rejected, because a third of the requests would then wait for the connect timeout while a gateway's machine is down.

## Test

`HttpApiTest.refusesOversizedHeadersWithoutResettingTheConnection`
