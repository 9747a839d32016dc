# A sealed segment that was altered with valid checksums was never repaired

**Found by** a model's independent test of the disks, on real processes. The replica gave wrong lookups and statements through repeated scrubs. With an archive, `status` blamed the archive and `verify` passed.
Without one, replacing the other two disks spread the segment to every replica in one of two runs, and an exact retry got `id_conflict`.

**Cause.** The scrub checked a file only against its own checksums. State hashes are computed during execution, so they do not cover a file that changes later.

**Fix.** Sealed segments have the same bytes on every replica, so the replicas compare their hashes. An outvoted file is no longer read, and is replaced by one with the agreed hash.

A plain majority would have been worse than the bug: after one disk replacement, the altered file and its copy would overwrite the last correct one. So a copied segment has no vote until it is verified, and its replica
compares it before it reports ready.

The request is a `FETCH_SEGMENT` for a name that earlier releases answer with `UNAVAILABLE`, so it needs no protocol version.

| Option | Result |
|---|---|
| Store each segment's hash when it is sealed | Not built. It is one more local checksum, which the defect or edit can precede or recompute. |
| Trust the archive's receipt alone | Not built. It does nothing without an archive. |
| Add the records' content to the state hash | Not built. It is on the path of every transfer, and misses a later change of the file. |

**Cost.** The comparison reads as much as the scrub does. After a snapshot, every copy of the ledger reads its local segments once more, and `/readyz` waits for that. A catch-up from a sibling writes and syncs one more small file.
A copied segment is archived only once two independent replicas have it, or [all three replicas agree](standby-outage-stopped-archiving.md), so an outage of one replica can now delay archiving.

**What remains.** The replica answers from the altered file until a comparison reaches it, like any [diverged replica](diverged-replica-answers.md#what-remains). One altered file, one correct file and a lost third disk are a tie,
unless a standby or a receipt decides it. No data says which file is right, so both stay, and `status` reports them.

**Tests.** `AlteredSegmentTest`.
