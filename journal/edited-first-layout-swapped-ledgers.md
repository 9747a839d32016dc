# Sorting `ledgers` in `cluster.toml` swapped two currencies

**Found by** a model testing repair on real processes.

**How it showed.** A cluster without a change of its layout was stopped, and the list was sorted in every file. All nodes became ready. A USD transfer was then shown in EUR, a new one was sequenced under EUR's index,
and EUR never committed again, even with the original file.

**Cause.** Layout version 0 counted as confirmed, so no node stored it, and the log had no layout before the first change. Directories are named by a ledger's code, and records by its index.
Node ids, the set of sequencers and `restored_position` were taken from the file in the same way.

**Fix.** Version 0 is confirmed and stored like any other.

| Cluster | What confirms version 0 |
|---|---|
| New, from cluster version 5 on | The log, whose first batch follows its layout |
| Created by 3.0.0 or earlier | A sequencer, once the log has as many ledgers as the file and a replica of each has reported data. Until then a replica opens only if its first local records name its index. |

An older cluster's log cannot get the entry: a leader of 3.0.0 would write a start state in which version 0 reads as a tag. Storing the file at the first start would have been simpler, but an edit made together with the upgrade
would then have been permanent. At that one start, an edit of the nodes alone still passes, because nothing stored records them.

A node stores `restored_position` with its first confirmed layout, and refuses another value at its start and in a handshake.

**Cost.** Two synced files on each node, once.

**Test.** `EditedLayoutTest`.
