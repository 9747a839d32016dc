# A replica appended the history of another log

**Found by** a model's reading of `Inbox`.

**How it showed.** In a scripted simulation, every node but one replica returned on an old disk, and the log continued. That replica had executed the lost operations.
It then appended its siblings' history, and followed the new log with a state of neither. This is beyond the fault model.

**Cause.** Slices are joined by cursors, which have a checksum, but history only by positions.

**Fix.** A sibling seldom has a mark at the replica's cursor, so it cannot compare checksums. The request now names the position and batch time of the replica's last record, and the
end of its history. A sibling whose local records differ there sends nothing, and the replica reports the contradiction.

**Still open.** A sequencer lets a replica skip dropped log segments that have no operation of its ledger, and no longer has their checksums. The same replica can
join the new log that way. Refusing the log after a sibling's contradiction would also stop a correct replica whose sibling is the wrong one, so we did not build that.

**Cost.** One more block read for each request. Earlier releases ignore the added fields.

**Tests.** In `ReplicaDamageTest`, `replicaOfAnotherLogDoesNotAppendItsSiblingsHistory`, and `replicaOfAnotherLogDoesNotSkipADroppedLogSegment`, which is expected to fail.
