# After a rolling restart, one dead replica stopped the confirmation of segments

**Found by** models' independent tests of the core and of the operator's tools, on real processes. The [segment comparison](altered-sealed-segment.md) caused it.

**Symptom.** Each copy restarted in turn under load, and one replica died later. The others confirmed and deleted nothing: 17 MB stayed local with `history_local_bytes=2000000`. `status` blamed the healthy archive.

**Cause.** One fetched record made the active segment a copy, without a vote. Only its sealed file could be verified, days later on a quiet ledger, and that needed the dead replica. Segments are confirmed in order.
The uploader also counted every wait as archive lag.

**Fix.** A replica compares the copied records of its active segment as soon as they are decided, by the rules for sealed files. The request is the existing one, with a number that no segment has, so an earlier build gives no vote.
The uploader measures the wait for a second vote separately, and `status` names it.

| Option | Result |
|---|---|
| Clear the mark at `fetched_history_confirmed` | Smaller, but wrong. No state hash covers a reference, so a copy of an altered record confirms its source's segment: `copyOfAnAlteredActiveSegmentHasNoVote` fails. |
| Verify the records with the relays' checksums | Not built. Each catch-up would read up to 4 GiB, and a rolling restart leaves a gap in every relay's checksums. |
| Retry the comparison only by a backoff | The first attempt. Without a standby, a replica was still waiting to retry when a sibling died 2 s after the rolling restart. A sibling's new request now restarts the backoff. |

**Cost.** After a catch-up or a snapshot, every copy of the ledger reads up to one segment in the background. That repeats until the records are verified or sealed, with a backoff of up to 16 s.

**What remains.** A replica that copies records from its only running sibling is no independent vote. Segments are then uploaded, but not confirmed or deleted until the third replica returns or is replaced.

**Tests.** `CopiedSegmentArchivingTest`, in which four cases fail without the fix, and `CapacityWarningsTest`. `UnconfirmedReceiptsTest` expects the new warning. Both reproducers hold.

The new messages changed the simulator's timing in the expected failure `ComparedAnswersTest.rejectedFxTransferChangesNoOtherLedgerWhileARelayIsDown`, so that its client got the wrong outcome too.
Without this fix, that happened with 6 of 12 start delays. The test now evaluates both of its assertions.
