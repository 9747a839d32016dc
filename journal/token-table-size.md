# A token table for 15,000 members

**Problem.** With a range on each of 40 ledgers, member 5,680 was refused at 2 MiB, and a creation had slowed from 11 to 48 ms. Each change copied the
table, encoded it to check its size, and sent it to every gateway. Each manifest put it into the log again, and each start state held it twice.

| Option | Result |
|---|---|
| Only raise the limit | By arithmetic, 11 MB for 30,000 tokens in every change and every manifest. Not built. |
| A persistent tree from a library | The leader looks up each token of each chunk, which would take 15 steps. Not built. |
| Tokens as an archive object of their own | It would take the table out of most manifests, but add an object to publish, verify and collect. Not built. |
| The changes below | Chosen |

| Change | Gain by itself |
|---|---|
| Binary hashes, principals by number, and equal ranges on consecutive ledgers as one run | 412 bytes a token became 53 |
| Hash maps of 512 buckets, of which a change copies one | A creation took 0.3 to 1.4 ms of CPU at 2,000 to 5,000 tokens, and now 0.03 to 0.08 ms at up to 30,000 |
| A gateway names its table by a checksum of the commands, and gets those that it lacks | A revocation's update has under 32 bytes; a new leader sends no table |
| A log entry leaves out a manifest's tokens if its reader has the same bytes | 1.6 MB less in each such entry, and in each start state |
| The encoding is kept in pages of 32 ids | Encoding a changed table took 40 to 50 ms of the leader's thread, and now 2 ms |

The CPU times are from one thread on a machine with three times more work than cores.

**Result.** On a local cluster of 40 ledgers, 30,000 creations ran one at a time over HTTP. The median of each 3,000 was 11.9 ms (cold), 7.7, 6.6, 6.4, 6.8,
6.7, 6.5, 7.6, 6.3 and 5.6 ms, on the same overloaded machine.

**Wrong guess.** I expected that encoding once for each manifest would take about 5 ms. It took ten times that, which would have shown in the p99 of transfers.

**The version is no base.** After a rollback, two tables can have one version and different tokens, so an update starts from a checksum. A follower's answer can
overtake the leader's update, so a gateway keeps its last 64 tables. If it lacks the base, it closes the link, because later replies assume the new table.

**Names stay.** A principal without tokens cannot be dropped: records store its number, and under a new number its retries would pay twice. Its name now takes no
room from the tokens, and is not sent with each change. Three ways to drop it were considered, and none was built.

| Option | Why not |
|---|---|
| Drop only the names that no record has | It needs a replicated mark of each principal's first operation, also in the records that a restore takes after the last manifest. A member that has paid would still stay. |
| Derive the number from the name | Each record grows by 7 bytes or more, and the log still needs the name for its entries |
| Move the names without tokens to the archive | It would work, for 12 bytes a name. Every creation of a principal, and every read of old entries, would then need the archive. A cluster without one would keep the names anyway. |

**Cost.** Each manifest in the archive still has the whole table, 1.8 MB here, and so does its log entry after a change.
