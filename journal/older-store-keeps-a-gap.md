# An older copy of the store kept a gap between its segments

**Found by** a model's independent test of replaced stores, on real processes.

**How it showed.** An older copy with segments 0 to 3 replaced the store. A replica with a short history noticed first, and uploaded 15 to 17.
Its siblings did not upload 4 to 14, so `restore` failed and offered position 2,051 of 9,503.

**Cause.** Each replica checked only its oldest local segment and its last archived one. The [fix for an emptied store](emptied-store-and-a-short-history.md) had missed this case.

**Fix.** Once per `archive_interval_millis`, each replica lists one page of names from a cursor that rotates over its local segments.
A listing can be damaged, and ends with its page or directory, so the replica reads the receipt of the first unlisted segment. Only if that is not confirmed does it check all local segments again.

In a restored cluster, a listing needs the source archive until the inherited objects are copied. Until then the cursor advances by one receipt per interval, without a listing.

**Cost.** One listing of up to 1,000 names and at most one receipt lookup per replica and interval. The time to find a gap grows with the number of local segments.
A missing object whose confirmed receipt remains is still left to the scrub.

**Test.** `ArchiveLagTest.olderCopyOfTheStoreGetsTheSegmentsBeforeThoseOfASibling`.
