# A sequenced operation could be reported as refused

**Found by** a model's review of the code. It then showed in a simulated group, at the gateway's sequencer client; it was not tried on real processes.

**Cause.** The sequencers remember the placements of 4,096 sessions. If a gateway missed a placement, its session was evicted and the token was revoked, the
leader refused the resent chunk, and the gateway took that as proof that it had never been sequenced.

**Fix.** A refusal has the last position of the oldest remembered session, which every evicted placement precedes. If the chunk was resent and could have
been placed before that position, its revoked operations are `unknown`.

**Cost.** One varint in a refusal, which the previous release ignores.

**Test.** `EvictedSessionTest`.
