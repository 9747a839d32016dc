# A refused chunk could replace the chunk that was resent for it

**Found by** a model's independent test of the sequencers, on real processes.

**Symptom.** A member chose transfer ids that gave each of its records a CRC32C of 0. When its token was revoked, replicas executed
its refused records in place of another member's acknowledged transfers, or both followers exited.

**Cause.** A gateway resends a refused chunk under the same session and sequence number. Only the CRC32C told the two revisions apart,
and a prefix with a CRC32C of 0 does not change it. Senders and receivers took a cached copy of the refused revision for the resent one.

**Fix.** A `ChunkRevision` is the id and the operation count, which every removal lowers. The sender omits records only if it caches that
revision, and the receiver completes a message only with it. `Slice.visitRecords` refuses more records than the declared count.
A follower closes the link, and no longer exits, when an entry fails its checksum.

Adding the count to the encoded id was considered and not built: it needs a new link protocol version, and the count already
precedes each id in the message. An upgraded receiver is therefore safe with a sender of the previous release too.

**Cost.** One comparison for each record and each chunk. No format changed.

**Tests.** `ChunkRevisionTest`, and `ChunkReplicationTest.aFollowerReconnectsWhenAnEntryFailsItsChecksum`.
