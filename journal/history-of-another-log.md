# A replica appended the history of another log

**Found by** a model's reading of `Inbox`.

**How it showed.** In a scripted simulation, every node but one replica returned on an old disk, and the log continued. That replica had executed the lost operations.
It then appended its siblings' history, and followed the new log with a state of neither. This is beyond the fault model.

**Cause.** Slices are joined by cursors, which have a checksum, but history only by positions.

**Fix.** A sibling seldom has a mark at the replica's cursor, so it cannot compare checksums. The request now names the position and batch time of the replica's last record, and the
end of its history. A sibling whose local records differ there sends nothing, and the replica reports the contradiction.

**Second fix.** A sequencer let the same replica skip dropped log segments, whose checksums it no longer has. The request for a slice now has that record too, and the sequencer compares it with
the position and time of the ledger's last batch before its next segment. The position alone would miss a new log with as many operations of the ledger. The times are in a no-op after each snapshot, because the
previous release cannot read a longer snapshot. Refusing the log after a sibling's contradiction was not built: it needs a running sibling, and would stop a correct replica whose sibling is the wrong one.

**Third fix.** A replica whose last record ended a segment that it had deleted named no record, and skipped the new log's operations. It now takes that record's time from the catalog.

**Fourth fix.** A model's independent test of the operator's tools showed, on real processes, that a sibling which had deleted the segment of that record skipped the check, and served its history from the archive.
It now checks there too, and sends nothing if that read fails. If the record is the last one that it has deleted, the catalog answers, so local history is still served during an outage of the archive.

**Cost.** One more block read for each request, and one more entry in each segment, with 6 bytes for each ledger. Earlier releases ignore the added fields.

**Tests.** Those in `ReplicaDamageTest` whose names start with `replicaOfAnotherLog`.

## Why it stays open

Only the positions are compared in two cases. Both need the rollback of every other node, [undetected by the archive](rolled-back-cluster.md), which is beyond the fault model.

| Case | Why the time is unknown | Expected failure |
|---|---|---|
| The next retained segment is the previous release's | That release recorded no time, and the batch is dropped. | `SequencerStorageTest.refusesTipOfAnotherLogBeforeASegmentOfThePreviousRelease` |
| The replica has deleted its last record and lost its catalog; likewise a sibling whose last deleted record is at that position | Only the archive has it. | `ReplicaDamageTest.replicaOfAnotherLogWithoutALocalRecordOrACatalogDoesNotSkipDroppedOperations` |

The requests of a correct replica are the same in both cases, so a refusal would stop it too: during an upgrade, or until the archive answers. Those faults are within the model, so this was not built.
For the second case, the time could also be stored in the history's journal and in snapshots. That changes both formats, and has not been tried.
