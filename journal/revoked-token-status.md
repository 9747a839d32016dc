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

## Why it stays open

A node that reaches neither a gateway nor an informed sequencer has the same input whether or not the token was revoked. It can only refuse every token,
which ends `status` and the metrics when all sequencers are down, or accept the ones in use. It accepts them, for data that has no account, transfer or state hash.

## Cost

During an outage of all gateways, a token that was idle for two minutes gets 503, and a paused sequencer delays each check by 1 s.

## Test

`TokenLeaseTest.knownRevocationNeedsNoSequencer` and `TokenCheckerTest.uncheckedTokenSeesNoHashesAndMustBeInRegularUse`.

`TokenCheckerTest.tokenRevokedJustBeforeAGatewayOutageIsRefused` and `HttpServerTest.sequencerReportsARevocationDuringAGatewayOutage` cover the sequencers.
`TokenCheckerTest.isolatedNodeRefusesATokenRevokedJustBefore` shows the remaining case, and is expected to fail.
