# A restarted sequencer distrusts its disk

**Problem.** Raft assumes that a disk keeps what it acknowledged. If A and B commit an entry, B comes back with an empty
or old disk and A is unreachable, then B and C elect a leader without that entry.

| Option | Verdict |
|---|---|
| Distrust only an empty or visibly damaged disk | A restored backup, or a log cut at an entry boundary, looks intact. |
| Give a replaced disk a new member id through a membership change | Relies on the operator to notice, with the same blind spot. |
| Distrust every restart | Chosen. It needs no detection, and it also makes it safe to cut the log at a bad checksum without deciding whether that is a torn write or lost data. With one sequencer down, restarting another halts the log. |

## What the model showed

`model/restart.pml` has three terms, any number of restarts, and any number of rollbacks of one node at a time. With the
rule, spin finds no error in 5,364,938 states, in under a minute. Each of these loses a committed entry:

- no rule;
- trust after the term confirmation, without the catch-up;
- the term of one peer instead of both;
- a vote in the confirmed term.

The first version counted rollbacks and stopped at two. The counter nearly doubled the states (9,855,080) while checking
less, so it went. That version also stopped two of the four variants at "two leaders in a term", which is not yet data
loss; the variants now skip that assertion.

The model treats a request and its reply as one step, and a rollback as a prefix of the current log. The seeded test
covers delayed replies and real old copies of a disk.

## Consequences in the code

- Votes are not stored. A node never votes in the term that it restarts in, so only the term needs an fsync.
- Messages need no incarnation number. A reply travels on its request's link, a link dies with either process, and the
  leader keeps acknowledgements per link.
- Trusted is not enough for ready. A trusted node can still lack an old segment that recovery discarded, and replacing
  the other two disks right then would lose it. At first the seeded test waited four seconds between disk faults for
  that repair, which only hid the window; readiness now waits instead.
- Losing all three disks is beyond the rule, but it gave wrong answers, not just an outage. The whole-cluster simulation
  showed the sequencers starting a new log, and gateways matching its positions with the old log's outcomes in the
  replicas' histories. A leader now compares its log with the replicas' durable positions before it admits anything.
- That check misses a rollback of all three disks by less than one report interval: with the reports withheld, 8 of 8
  seeds again returned the old log's outcomes. A replica's reply now carries each outcome's batch time, and the gateway
  compares it with its chunk's. The first attempts to reproduce this passed without the fix: after a power loss the
  links take seconds to close, and by then a report had arrived.

## Why it stays open

With A down, a restart of B halts the log although C has kept running (`KnownIssuesTest.twoSequencersCommitAfterOneOfThemRestarts`). This is an argument, and nothing was built.

1. A is dead. B crashes, and returns with its disk.
2. C is cut off while A and B commit a batch. A is then cut off, and B returns on a copy of its disk from before that batch.

B and C have the same disks, memory and messages in both runs, and both are within the fault model. If they resume in the first, they lose an acknowledged batch in the second.
`SequencerFailoverTest.emptyDiskDoesNotElectOutdatedFollower` is the second with an empty disk.

| Way out | Why it is no fix |
|---|---|
| B and C commit the exclusion of a silent A, so that every later commit needs C | A and B then halt if C fails just as A returns, with no restart at all. A restart before the exclusion still halts. |
| C vouches for B if it heard from B a moment before the restart | Safety would depend on clocks, and every failover would have to wait longer than a restart takes. |
| The replicas or the archive vouch for B's log | They trail the log, and the one replica that answered the client can be cut off with A. |
| A marker of a clean shutdown | An old copy of the disk can have it too. |
