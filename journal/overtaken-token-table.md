# A valid token was reported as revoked

Found by a model's independent test of the sequencer.

## Symptom

After a delay on its link to the leader, a gateway ended a new token's connections as `unauthenticated`.

## Cause

It had the newer table from a follower, and then adopted the leader's delayed one.

## Fix

A leader's table that is older than the present one is ignored, unless it is also older than the last table from a leader, which shows that the log was lost.

## Cost

None.

## Test

`TokenCacheTest`.
