# One hung disk stopped a gateway's queries

**Found by** a model's independent test of the core. While one replica's disk hung, statements, log pages and past accounts timed out, although its siblings were healthy.

**Cause.** The node thread reports progress whether or not the background task advances, and each report postponed the next replica without limit.

**Fix.** Progress postpones the second replica by at most 2 s, or a quarter of the timeout. The replica that answers becomes the preferred one. Reporting progress only after
a read was rejected, because sorting and a slow archive also give long gaps.

**Cost.** A query that takes over 2 s runs on two replicas, and one that takes over 10 s on three.

**Test.** `QueryFaultsTest.aReplicaWhoseTasksHangIsBypassedAndThenAvoided`.

**`status` did not report the disk either,** because a hung call returns no error. Replicas and sequencers now report a write or fsync that has taken 20 s.
A periodic probe was rejected, because the real writes show the same. A replica that has nothing to write therefore reports it at its next write.
`KnownIssuesTest.statusReportsAHungDisk` and `HungLogDiskTest` test that.
