# The scrub accepts another ledger's segment (open)

**Found by** a model's reading of the scrub during the fix of a [missing warning](lost-id-records-without-a-warning.md), and shown in the simulator.

**How it showed.** With EUR's segment at USD's key, with or without its receipts, the restarted replicas did not all warn after their scrub. With a flipped bit, they did.

**Cause.** For a deleted segment, `ArchiveScrubber.isIntact` accepts an object that matches the confirmed receipt beside it, or whose blocks have valid checksums. Only a read also compares it with the catalog.

**Not fixed,** for lack of time. The scrub could use the check of `SegmentStore.isDamaged`.

**Wrong guesses.** The first test waited 150 s, but the scrub starts after 600 s by default. The segment without its receipts was meant as the control, and failed too.

**Tests.** In `IdVerificationTest`, the expected failures `scrubReportsAnotherLedgersSegment` and `scrubReportsAnotherLedgersSegmentWithItsReceipts`, with the control `scrubReportsADamagedSegment`.
