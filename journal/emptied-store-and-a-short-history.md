# A replica with a short history hid an emptied store from its siblings

**Found by** a model's independent test of the operator's tools, on real processes.

**How it showed.** That replica returned segments 10 to 12 to an emptied store. Its siblings did not upload 0 to 9, so `restore` failed, and only the scrub would have repaired it.

**Cause.** Each replica recognized an emptied store only by its last segment.

**Fix.** It also checks the receipt of its oldest local segment.

**Cost.** One more request for each step of the uploader.

**Test.** `ArchiveLagTest.emptiedStoreGetsTheSegmentsBeforeThoseOfASibling`.
