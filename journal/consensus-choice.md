# Our own Raft core

**Problem.** The sequencer must carry about 150 MB/s, survive a member that returns with an empty or old disk, and run
inside the deterministic simulator.

These libraries were measured earlier, during the design, with three two-core processes and fsync on. They were not run
again.

| Option | MB/s | After a member returns with an empty disk |
|---|---|---|
| Ratis 3.3.1 | 88-149 | It voted at once, and 1,000 of 1,100 acknowledged entries were lost. |
| JRaft 1.4.1 | 67-74; 116-240 with a custom store | The same loss |
| MicroRaft 0.9 with a custom store and transport | 246-443 | By its source, it votes at once. |
| Sockets and files with no elections, as the ceiling | 399-522 | |

The fix for that loss changes voting and commit counting, the middle of any Raft library, and MicroRaft needed our own
store and transport anyway. So the core is written here, against the runtime interfaces.

## Failover

One fixed timeout cannot both replace a paused leader in 300 ms and tolerate a machine that stalls processes for longer.

- The timeout starts at 150 ms and grows by half with each term. It does not grow on failed pre-votes: a long outage
  would otherwise leave it at its maximum just when the peers return.
- Check-quorum counts heartbeats sent, not time, so a leader that was itself paused does not step down on waking.
- A killed leader closes its links, so both followers start a pre-vote within 15 ms. Both would win it and split the
  real vote; the one with the higher node index withdraws.
- Gateways do not search for the leader, which would add their own timeout to the election's. It announces itself.

## First measurements

`SequencerBenchmark` ran three sequencer processes on one 32-core machine that other work kept at a load average of 20 to
130, so the spread is mostly that machine's. Every run of the default settings is listed.

| Run | Results |
|---|---|
| 160 MB/s offered, tmpfs | 106, 160, 60, 159 and 166 MB/s (the last was draining a backlog) |
| 160 MB/s offered, a shared disk | 89 and 61 MB/s |
| CPU in the run that held 160 MB/s | Leader 1.5 cores, of which the node thread took 0.34; follower 0.6 |
| Longest gap in acknowledgements, leader paused | 254, 226, 307 and 283 ms |
| The same, leader killed | 245, 324, 238, 539, 410, 303, 328, 268 and 301 ms |
| The same, SIGTERM | 61 ms |

I expected a kill to cost far less than a pause, as it does in the simulator. It does not: the new leader was elected
167-217 ms after the signal. Linux closes a killed process's sockets only after freeing its memory, which alone took
76-105 ms for 600 MB on that machine. With the timeout raised to 1,500 ms a kill still cost 248 ms, so the closed link does
start the election.

## Planted bugs

| Bug | Caught by |
|---|---|
| The write group ends without an fsync | the seeded test |
| A follower acknowledges before its fsync | the seeded test |
| A resent chunk is sequenced again | the seeded test |
| A restarted node trusts its disk | the seeded test and two scenarios |
| A read is answered without a heartbeat round | `deposedLeaderAnswersNoRead` only |
| A restarted node is trusted before it has caught up | nothing at first; now `emptyDiskIsTrustedOnlyAfterCatchingUp` |
| Entries of an earlier term commit by counting copies | nothing at first; now `commitsEntriesOfEarlierTermOnlyWithOneOfItsOwn` |

I expected 200 seeds of dense faults to catch all seven. They caught four, so the last three have scripted tests.
