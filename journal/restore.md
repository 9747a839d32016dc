# Restoring from the archive

**Problem.** There was no backup, and a copy of the data directories taken under load did not start. A restore needs one
position on all ledgers, with the accounts, ids and history of exactly that position.

None of the rejected options was built; their figures are arithmetic.

| Starting state | Verdict |
|---|---|
| A common checkpoint every minute | 240 MB a minute for 30 million accounts, even when nearly idle, and it has no ids |
| A common checkpoint, with the hot ids indexed again from the history | A second way to build the id index, over up to a whole id budget of records |
| One replica's snapshot, and then the archived records | Chosen. The download and the replay are those of an ordinary recovery. Without an intact snapshot, replay from position 0 gives the same state. |

A snapshot's checkpoint has undecided operations, and no other ledger will publish their reads again. The records
therefore start at its oldest undecided operation, and the loader takes those outcomes from them.

The position need not end a batch: any prefix of the order is a valid state, and the new log starts its own checksum chain there. It
also starts at that position's batch time, or a slow clock on the new machines would make times decrease.

| The new cluster's archive | Verdict |
|---|---|
| The old one | A ledger that was ahead has segments beyond the position, under the names that the new cluster would write |
| Its own, with reads falling back to the old | Takes constant time, but a local cluster's archive is inside the old directory, whose deletion would then lose history |
| A copy, before the start | Built first. The outage then grows with the archive: at 1 GB/s, a year at the peak rate takes six days. |
| A copy that the nodes make in the background | The command would exit while the old directory was still needed, and a script would delete it. |
| A copy by the command, after it has written the cluster, with reads falling back meanwhile | Chosen. The cluster can start at once, and exit code 0 still means that the old archive may go, unless `--defer-copy` was given. |

The fallback and the copy share one filter, which excludes the old cluster's later objects. A segment is searched for backward from the
newest, so that the start depends on no old object.

The start still copies and executes the records since the last snapshot, which are up to 67 million positions by default. In two audit runs against
MinIO, the command took over 100 s before the cluster could start, and 38 s once each segment's records were copied by a task of their own; the
runs had different archives. After 300 million transfers, with a small store that also served two zones' backfills, it had not got that far in 85 s.

The nodes load their own state, because the command does not run on their machines.

## Common checkpoints

Capturing the accounts makes a replica execute inline for the length of a table scan. If all did so at one position, no zone
could hide it, so only one does, in rotation. That one may be diverged, so the others publish their account hash, which costs no
scan. At 2^24 positions, 30 million accounts add 14 bytes to each transfer's share of the archive; keeping every eighth old one
leaves 1.8.

## The sequencers' upload has a position too

The first version took the tokens and the configuration as they were. Only the leader uploads them, so they are older than the
histories whenever it alone cannot reach the archive. A restore then applied one leg of a transfer whose other ledger it did not
know, and gave a lost principal's number to the next new one. That object now holds the position that it covers.

## An archive belongs to one log

An audit restarted a lost cluster on empty disks, with its old `cluster.toml`, before running `restore`. The new leader replaced the archived
tokens and position with its own: a restore gave position 3 of 40,008, and a retry of a committed transfer was rejected. Going back to copies of
the data directories, and then upgrading again, mixed two histories, and a restore then had one leg of 50,000 transfers.

| Option | Verdict |
|---|---|
| The leader checks the archived cursor against its log | After a long outage of the archive, the log no longer has that cursor. |
| Each replica compares the last archived records with its own | It protects neither the tokens nor the position. |
| A random id in the log and in the archived state | Chosen. Replicas learn it from the sequencers, and write nothing while it differs. |

Old disks have the right id, so a leader also admits nothing if the archive is ahead of its log. A new log also waits for one read of
the archive. That wait first ended after 10 s, so that a broken archive could not stop a new cluster; but a disaster that empties every disk is likely to cut off the archive too.
