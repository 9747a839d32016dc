# An expired token kept paying when many expired together

**Found by** a model testing holds and tokens on real processes.

**How it showed.** 8,000 tokens had one expiry, and a gateway's clock was 5 minutes slow. The newest token committed transfers with batch times up to 53 s after its expiry.

**Cause.** Only a gateway's own clock and a revocation ended a token. Gateways revoked one token at a time, with two commands for each.

**Fix.** The leader compares each chunk's earliest expiry with the time of its batch. It refuses the chunk as it does for a revoked token, once the log has passed that time, so
the refusal is final. It refuses an expired token's commands too. Gateways judge reads and connections by the later of their own clock and the leader's, and revoke 64 tokens in a round.

Comparing at the chunk's arrival would have been simpler. But an idle log's time is old then, and the leader's estimate may step back, after which a refused transfer's
earlier submission could still commit.

**Cost.** The leader keeps one more number for each waiting chunk, and compares it once. The later chunks of a gateway are resent when one is refused.

**Tests.** `ExpiredTokenTest`. `TokenExpiryTest.slowClockDoesNotExtendAToken` allows 5 ms instead of 1.5 s. One case of `ApprovalTest` required a transfer to commit that reached the leader
after its approver's expiry, and now requires its refusal.
