# A short outage of the store aborted `restore` after its fence

**Found by** a model testing the restore.

**How it showed.** The store answered 503 for 3 s while `restore` waited for the acknowledgement. It exited 1, with the source fenced and no new cluster.

**Cause.** The wait polls every 200 ms, and passed on the first failed call.

**Fix.** `ClusterActivity.waitThroughOutages` repeats the condition until the timeout, for the acknowledgement and for the uploads. An outage that outlasts the timeout still fails, because the acknowledged position is then unknown.
The wait for a heartbeat still fails at once: a running cluster cannot write one during an outage, so that silence must not count as a stop. The single calls before and after the waits are not repeated.

**Test.** `ClusterActivityTest`.
