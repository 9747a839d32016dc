# An upload's timeout closed a segment

**Found by** a model's independent test of the archive, with a proxy that read uploads slowly.

**How it showed.** After an upload had timed out, the node stopped with `ClosedChannelException` on its next read of that segment.

**Cause.** The SDK implements its timeout by interrupting the calling thread, which was reading the replica's shared `FileChannel`.

**Fix.** `MonitoredUpload` sends on a virtual thread of its own, reads the content on other threads, and interrupts only the sender.

**A related lead,** by reading: the timeout required 512 KiB/s of each of a restore's 32 concurrent copies, so all could fail on a slow link. An upload is now cancelled only if it is
past that deadline and has also taken no content for 30 s. The socket's timeout of 15 s for the reply remains. No restore was run over a slow link.

**Cost.** One handoff between threads for each 128 KiB that is uploaded.

**Tests.** In `S3FailureTest`: `timeoutDuringAReadLeavesTheFileOpen`, `uploadEndsIfTheStoreStopsReading`, `slowUploadContinuesWhileItProgresses`.
