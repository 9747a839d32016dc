# A revoked token read status and state hashes

Found by a model's independent test of the limits.

## Symptom

While no leader answered, a token whose revocation the gateway knew got 200 on `/v1/status` and `/metrics`.

## Cause

The gateway asked the leader about a revoked token as about an unknown one. Without an answer, each node used a cached verdict that never expired.

## Fix

A gateway refuses a token that it knows to be revoked at once. A cached verdict shows no state hashes, and ends after two minutes without use. A fixed expiry would end monitoring in a long outage of all gateways.

A token that is revoked within two minutes before such an outage, and not used in between, can still read metrics and status during it.

## Cost

During an outage of all gateways, a token that was idle for two minutes gets 503.

## Test

`TokenLeaseTest.knownRevocationNeedsNoSequencer` and `TokenCheckerTest.uncheckedTokenSeesNoHashesAndMustBeInRegularUse`.

`TokenCheckerTest.tokenRevokedJustBeforeAGatewayOutageIsRefused` shows the remaining case, and is expected to fail.
