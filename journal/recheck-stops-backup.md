# Damaged responses stopped the backup for minutes

**Found by** a model's independent test of the operator's tools.

**How it showed.** After 4 s of damaged responses from a store with 420 segments, a restore lacked a transfer that was 82 s old.

**Cause.** An unreadable receipt makes a replica check all local segments again. Each step advanced the uploaded prefix by one segment and hashed one file,
and neither a tail nor a new segment is uploaded while that prefix is behind.

**Fix.** Each step advances the prefix over all consecutive segments that one listing shows with a receipt, about 200. The confirmations follow, and upload whatever is damaged.

**Cost.** One listing for each step while the prefix is behind.

**Test.** `ArchiveLagTest.tailsResumeWhileOldSegmentsAreConfirmedAgain`.
