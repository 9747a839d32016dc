# A revoked token read status and state hashes

Found by a model's independent test of the limits.

## Symptom

While no leader answered, a token whose revocation the gateway knew got 200 on `/v1/status` and `/metrics`.

## Cause

The gateway asked the leader about a revoked token as about an unknown one. Without an answer, each node used a cached verdict that never expired.

## Fix

A gateway refuses a token that it knows to be revoked at once. A cached verdict shows no state hashes, and ends after two minutes without use. A fixed expiry would end monitoring in a long outage of all gateways.

That first fix missed a token that was revoked just before such an outage: on real processes, all 10 other nodes still answered it with 200.
Now a node that gets no gateway's verdict asks the sequencers, and all 10 answer 401. A sequencer only reports revocations, because its table may be stale.

## The limit

A node that reaches neither a gateway nor an informed sequencer has the same input whether or not the token was revoked. To refuse it at once, the node would have to refuse
every token in any outage, or a revocation would have to wait for every node's cache to expire, which only moves the same 60 s before the reply.

The second fix left the time unbounded in two ways: each use extended the cached verdict, and a gateway without a lease renewed it. A verdict now ends 60 s after a
gateway with a lease has given it.

## Cost

Metrics and `status` over HTTP answer 503 from 60 s into an outage of all gateways, and from 120 s without a leader at the default lease. `hexmoor status` still works with a node's key. A paused sequencer delays each check by 1 s.

## Test

`TokenLeaseTest.knownRevocationNeedsNoSequencer`, `HttpServerTest.sequencerReportsARevocationDuringAGatewayOutage` and `TokenCheckerTest`.
`isolatedNodeRefusesARevokedTokenAfter60SecondsOfUse` replaces the expected failure `isolatedNodeRefusesATokenRevokedJustBefore`, which required the refusal at once.
