# One flipped bit in `digests` silently stopped a replica's scrub

**Found by** a model testing the replicas on real processes.

**How it showed.** The replica completed no further pass, left a damaged segment as it was, and reported no problem.

**Cause.** `History.scanThrough` takes a reader's `CorruptDataException` for a sealed segment that another copy can replace, and fails only that reader. Nothing replaces an entry of `digests`, so the scrub retried the
same step forever. A checkpoint's comparison of the history with its state was skipped in the same way if the last entry was damaged.

**Fix.** A damaged entry has its own exception, which every scan passes on, so the replica rebuilds. Recomputing the entry from its segment would have been cheaper, but the entry exists to detect an altered segment.
Each pass of the scrub also reads the entries of deleted segments, 16 bytes each.

**Tests.** `DamagedDigestsTest.scrubFindsAnOldEntry` and `checkpointFindsTheLastEntry`.
