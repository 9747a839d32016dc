# A command after a pause appended chunks with a stale time

**Found by** a model's reading of `Proposer`.

**How it showed.** In a simulation, the leader returned from a pause of 1 s and received a chunk and a token command before any clock sample. The chunk's batch time was 1 s behind, so an expired transfer could commit.

**Cause.** A command first appends the pending chunks, which were checked against the earlier tokens. That path, and the creation of a ledger, lacked the wait [for new samples](clock-source-jump.md).

**Fix.** While chunks are pending and the time is stale or disputed, commands and the end of a move wait. So does a ledger's creation.

**Cost.** A command can wait as long as a batch does: until a follower's next message after a pause, and 500 ms after a jump.

**Test.** `SequencerClockTest.commandAfterAPauseDoesNotAppendChunksWithAStaleTime`.
