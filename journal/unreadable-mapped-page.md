# An unreadable sector of a mapped id file stopped the node

**Found by** a model's reading, during the fix of [failed reads](failed-reads-and-stats.md).

**How it showed.** A mapped page of a truncated file raises the same signal as an unreadable sector. The read then threw `InternalError`, which no repair catches.

**Cause.** In compiled code the JVM aborts the copy and throws later, possibly after the read has returned, so a plain `catch` is not enough.

**Fix.** The read puts a sentinel at both ends of its target. If one survives the copy, it calls a native method inside the `try`, on whose return the JVM throws.
The file is then read by system calls, which report the sector as damage, and the replica rebuilds.

**Rejected.** Dropping the mapping is simpler, and depends on no behavior of HotSpot. But with system calls the reads [took 43% of the samples instead of 15%](old-retries.md) once random ids had outgrown the filter.

**Cost.** Two stores and two loads for each mapped read, which we did not time.

**Tests.** In `FileMappingTest`, `unreadableMappedPageIsNotFatal` and `faultInCompiledCodeFallsBackToTheSystemCall`.
