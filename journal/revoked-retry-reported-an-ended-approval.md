# During its token's revocation, a retry was told that its approval had ended

Found by a model checking a record of clients' requests against the promises.

## Symptom

A member retried a committed transfer whose approval had ended, while it rotated its own token. In 60 rotations, 115 retries got `forbidden: approvals[0] has ended`. That otherwise means that the id has no
first result, so the member could pay again under a new quote.

## Cause

Before it refuses such a transfer, a gateway looks the id up. `ApprovalFilter` took every permanent failure of that lookup for "no original", including `unauthenticated`.

## Fix

Only `not_found` and `forbidden` are answers about the id. Any other failure is passed on.

## Test

`ApprovalTest.retryDuringItsTokensRevocationIsNotToldThatItsApprovalHasEnded`
