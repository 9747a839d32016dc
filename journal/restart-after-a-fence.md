# A fenced cluster that restarted never uploaded its last records

**Found by** a model testing the restore, on real processes, in 3 of 3 runs.

**How it showed.** `restore --take-over` fenced a running cluster. Before the next upload, the operator stopped and started that cluster, or its leader and its replicas restarted. Nothing was uploaded afterwards, so every attempt
failed with the advice to keep the replicas running, and only `--accept-data-loss` ended it. That lost up to one `archive_interval_millis` of acknowledged transfers, although every disk was intact.
The same held for a cluster that was down when it was fenced.

**Cause.** A replica uploads only after a leader has told it the committed roots. Only the leader of a verified log did so, and the rollback check counts a fence as a conflict.
[An earlier fix](principal-after-the-last-manifest.md) covered only the leader that was in office at the fence.

**Fix.** A leader of a fenced log announces its last committed manifest once the log passes every other check: it has committed in its term, the stores have answered, and neither they nor a replica are ahead of it.
It still publishes, admits and deletes nothing. The manifest is announced as unpublished, because the fence may have taken its number; the replicas then accept a store with its parent.
No format or message changes, so it also applies at cluster version 4.

| Option | Verdict |
|---|---|
| **Announce after all checks but the fence** | Chosen |
| Announce whenever the log is fenced | Not built. The fence would hide a rollback, and nodes on old disks could propose an abandoned log's records. |
| Replicas store their last roots | Not built. It needs a new file, and does not help a rebuilt replica. |

**Test.** `FencedLogTest.restartedSourceArchivesWhatItHasAcknowledged`. Without the fix its six cases restore position 38 in place of 58.
