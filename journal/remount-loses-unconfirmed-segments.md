# A remounted store did not get the unconfirmed segments

**Found by** a model's independent test of the operator's tools, on real processes.

**How it showed.** With one replica dead and another restarted, segments were uploaded but not confirmed. After 10 s without the `file:` volume, it had segments 0 to 15 and 22 to 25.
`restore` offered position 8,503 of 13,503, and the lag was 0.

**Cause.** A replica checked only the last confirmed segment and the first unconfirmed one. It took the others for uploaded, although they were in the provisional store.

**Fix.** Each step also checks the last two uploaded segments, and otherwise starts again at the first unconfirmed one.

The first version restarted whenever the object was absent. With its receipt still there, the segment counted as uploaded again, and the uploader looped: 52 of 2,332 simulator seeds failed. Both must now be absent.

**Cost.** Up to two more requests for each step while segments are unconfirmed.

**Test.** `ArchiveLagTest.remountedStoreGetsTheUnconfirmedSegmentsThatItLacks` and `unconfirmedReceiptWithoutItsObjectDoesNotStopTheUploads`.
