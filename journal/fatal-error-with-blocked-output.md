# Blocked output kept a failed node running

**Found by** a model's independent test of the core.

**How it showed.** With standard error a full pipe, a replica still ran and was ready 30 s after a failed fsync.

**Cause.** `NodeMain` printed its last line straight to standard error before it halted.

**Fix.** The line goes through the event log's thread, for which the node waits a second at most.

**Cost.** The line is lost if the output stays blocked.

**Test.** `NodeMainTest`.
