# A restored ledger waited forever for the lost original of a duplicate

**Found by** a model's independent test of the operator's tools.

**How it showed.** A tail of format version 2 had a duplicate whose original was in a lost segment. `restore --accept-data-loss` exited 0, and every replica stayed just before that duplicate.
In a simulation, a lost id file had the same effect.

**Cause.** Those tails [lack the originals](unreachable-old-archive.md), so the replicas search for them. `restore` copied the objects of that search, and ignored the lost ones. The id check retries without end.

**Fix.** If the search needs a lost object, `restore` writes the id result into the image (`ArchivedOriginals`). The outcome is always that of the archived record.

| Lost | The original's position comes from |
|---|---|
| Its segment | The id index's only candidate. This needs `--accept-data-loss`. The time is stored as 0; a later retry reads the original itself, so no client sees that. |
| Its id file | A scan of the history. |
| Both, or the segments of several candidates | Nothing. The restore ends before the duplicate, which needs `--accept-data-loss`. |

**Rejected, not built.** Always ending before the duplicate would lose acknowledged transfers that the archive has. Storing a duplicate without its original's position would need a new
record format. Writing the time 0 without consent would let replicas store different records if the operator then recovered the segment.

**Cost.** With a lost id file, step 2 of the restore reads the history up to the last original. Without consent, a lost segment of an original now fails `restore` before the cluster exists, and not during the copy.

**Tests.** `LostOriginalRestoreTest`. The case on real processes became ready 134 s after the restore, because the [verification of version 2 ids](../docs/ids.md) waits two minutes for a lost segment.
