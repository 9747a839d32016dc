# A deposed leader's refusal gave a transfer another's outcome

**Found by** a model's independent test of the clients, on real processes.

**How it showed.** The leader was cut off. A token was created under its successor, which died with that token's chunk in flight. A rejected transfer of another principal in that chunk was acknowledged as committed.

**Cause.** The gateway returned to the old leader, which took the unknown token for revoked and refused the chunk without a quorum. The gateway removed that token's operations and closed up the rest. The original chunk then committed, so their offsets named other positions.

**Fix.** That of [the deposed leader's token table](deposed-leader-tokens.md): the gateway does not return to such a leader, and a refusal waits for a quorum. A leader with a quorum has committed its whole log by then, so no other copy of the chunk can commit.

**Cost.** One round trip between sequencers for each refusal.

**Tests.** `DeposedLeaderTest.refusesNoChunkThatItsSuccessorHasSequenced` and `refusesNoChunkOfATokenThatItDoesNotKnow`.
