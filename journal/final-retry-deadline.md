# Retries from the archive can miss the audit's deadline (open)

**Found by.** A model's independent review of the tests' history.

**How it showed.** [Two recorded runs](fault-audit.md#runs-14-to-18) did not finish their 2.1 and 2.9 million final retries in 300 s. Later runs
were allowed 600 s.

**Cause.** Retries of archived ids ran at 6,000 to 10,000 a second against one MinIO. The larger run needed 9,700.

**The check.** The 600 s were an option of those runs; the default of `--recovery-timeout` is 300 s. The manual now says that a run which
needs more has missed the deadline. No result was wrong, and only faster lookups can meet it. None were built, and the runs were not repeated.

**Test.** `OldRetryTest.retriesFromARemoteArchiveMeetTheAuditsDeadline` was an expected failure when this was written, and [now passes](one-thread-took-all-archive-lookups.md). It requires the same rate for 1,500 retries
from a simulated archive with an assumed 20 ms a call, so it is a model of the miss and no measurement. Its control has no latency.

## Why it stays open

Only speed work can meet the deadline, so the deadline stays and the miss is recorded. An exact answer for an archived ordered id needs two reads in turn from the archive, its
id page and its record, and one replica makes at most 12 such reads for lookups at once. The rate can rise only with more parallel or larger reads, or with lookups
spread over the replicas. Every retry gets its right result.
