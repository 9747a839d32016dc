# A failure of the S3 credentials stopped every replica

**Found by** a model's independent test of the archive.

**How it showed.** A `credential_process` failed for 8 s, and all three replicas stopped with `fatal_error`.

**Cause.** The SDK's providers throw `IllegalStateException` and `IllegalArgumentException`, and `S3Archive` converted only the SDK's own exceptions.

**Fix.** Every runtime exception of a call, or of the client's creation, is an outage. An exception from reading the uploaded content passes unchanged, because it reports the
source's damage. Wrapping only the provider chain would have left the SDK's other unchecked exceptions fatal. A foreign name among the archive's segments or snapshots is ignored.

**Cost.** None.

**Tests.** In `S3FailureTest`: `uncheckedFailureOfTheClientIsAnOutage`, `damagedContentIsNotAnOutage`.
