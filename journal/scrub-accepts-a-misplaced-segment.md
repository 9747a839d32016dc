# The scrub accepted another ledger's segment

**Found by** a model's reading of the scrub during the fix of a [missing warning](lost-id-records-without-a-warning.md), and shown in the simulator.

**How it showed.** With EUR's segment at USD's key, with or without its receipts, the restarted replicas did not all warn after their scrub. With a flipped bit, they did.

**Cause.** For a deleted segment, `ArchiveScrubber.isIntact` accepted an object that matched the confirmed receipt beside it, or whose blocks had valid checksums. Only a read also compared it with the catalog.

**Fix.** The scrub first compares the footer with the catalog, as a read does. That costs the requests for one footer in each step.

**Wrong guesses.** The first test waited 150 s, but the scrub starts after 600 s by default. The segment without its receipts was meant as the control, and failed too.

**Tests.** In `IdVerificationTest`, `scrubReportsAnotherLedgersSegment` and `scrubReportsAnotherLedgersSegmentWithItsReceipts`, with the control `scrubReportsADamagedSegment`.
