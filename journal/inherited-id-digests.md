# A snapshot passed on a wrong id digest

**Found by** a model reading the code. It has not been seen on real processes.

**Cause.** A replica derives each [digest](claim-digests.md) twice, but on one machine. If a persistent defect there gave the same wrong outcome twice, a sibling that copied its snapshot had that digest too, and the two agreed on the answer to an old retry.

| Option | Verdict |
|---|---|
| **The receiver drops the digests and derives them again** | Chosen. It is the path that a migration already takes. |
| The receiver uses them until it has derived them again | Not built. The wrong answer would remain for that time, which grows with the history. |
| The receiver compares a sample with the archive | Not built. It finds a systematic defect, but no single wrong digest. |
| Replicas certify a sum of the digests' hashes | Not built. Replicas classify ids differently, so the sum must cover every first use, and each replica and second zone would hash every record, also of ordered ids. It would remove the cost below. |

**Fix.** The receiver writes an empty marker beside each file of digests before it adopts the snapshot, and an index that opens a marked file starts without digests. The files stay until the next checkpoint, because
the certified one names them, and may be served as a snapshot. The previous release deletes the markers as unknown files.

**Cost.** It applies only to a ledger with unordered ids and deleted history, and was not measured. After a rebuild, a move or a restore, one background thread reads that history from the archive twice. Until it ends, that replica needs the archive for old retries,
and if fewer than two replicas have digests, as after a restore, gateways look unordered ids up. A lost segment stops the derivation at its position.

**Open: a lost segment.** A model testing the restore found that this stop is permanent, and that the dropped digests were the last copy of that segment's results. With one old segment lost, 130 of 600 sampled retries were refused after
rebuilds of all three replicas, and 159 after a restore; 22598a6b answered all 600 after the restore. No answer was wrong, and fresh transfers committed. No fix was tried. One would keep the inherited digests until they are derived again, and use them
only for segments that are lost, where a copy could again confirm its source's error. `UncertifiedIdStateTest.digestsOfALostSegmentOutlastRebuilds` is expected to fail.

**Limits.** It needs cluster version 5. The [recomputation in a restore](restore-recomputes.md) still reads the digests of its snapshot.

**Tests.** `ClaimDigestsTest.copyDoesNotInheritAWrongDigest`, which now also marks the files as a receiver does, and `inheritedDigestsStayUnusedAfterARestartAndOwnOnesAreKept`; `UncertifiedIdStateTest.rebuiltReplicaDerivesItsOwnDigests`.
