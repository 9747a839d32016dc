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

**Fifth fix.** The catalog is an unsynced cache, and a replica that had also lost it again named no time. The history's journal now has the times of the last archived and the last deleted record, and a snapshot's `base` that of
the last omitted one. They follow the ledger's name, where earlier builds stop reading. Files without them get them from the catalog at opening, after the check that empties another history's catalog, because a
wrong stored time would stop a correct replica. An unknown time still matches every time.

**Cost.** Two more varints in each journal frame, and a footer read whenever a segment is sealed, uploaded, confirmed or deleted. One more block read for each request, and one more entry in each segment, with 6 bytes for each ledger. Earlier releases ignore the added fields.

**Tests.** Those in `ReplicaDamageTest` whose names start with `replicaOfAnotherLog`, and those in `HistoryArchiveTest` whose names end with `KeepsItsTimeWithoutACatalog`.

## Why it stays open

Only the positions are compared if the log's next retained segment is the previous release's. That is the expected failure `SequencerStorageTest.refusesTipOfAnotherLogBeforeASegmentOfThePreviousRelease`.
It needs the rollback of every other node, [undetected by the archive](rolled-back-cluster.md), which is beyond the fault model.

A sequencer cannot decide it. The test's two requests differ only in the time of a dropped batch, and the next segment's snapshot has only these traces of that batch:

| Field | Why it does not give the time |
|---|---|
| The ledger's last position | It is equal in both logs. |
| The time of the last batch of any ledger | It is only an upper bound, and an abandoned log's records are older than the new log's. |
| The cursor's checksum | It covers the time, but recomputing it takes every later dropped batch. |
| The sessions' placements | They have times, but each is forgotten with a later chunk of its session. |

Any rule therefore accepts both requests or refuses both, and a refusal would stop the correct replica of an idle ledger during an upgrade. The time remains only in the ledger's other copies and in the archive.
Requiring their confirmation would stop that replica while they are unavailable, so it was not built.

The same holds for a replica that had deleted its last record and lost its catalog before its first sync under this release: none of its files has the time. That is the expected failure
`HistoryArchiveTest.deletedTipKeepsItsTimeIfTheCatalogWasLostBeforeTheUpgrade`.
