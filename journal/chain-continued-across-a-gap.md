# A relay continued a chain across a gap

**Found by** a model's independent test of the relays, on unchanged processes behind a TCP proxy.

**How it showed.** A replica's link to a relay was slow enough to fill its send queue, while that relay lost, regained and lost its
links to the two siblings. With another ledger paused for 3 s, an account with 100 and no overdraft was debited 60 twice. A second debit on
one ledger was acknowledged as committed and then rejected. One on two ledgers committed for good, and left a balance of -20. A replica that
rebuilt behind a congested link also changed acknowledged outcomes.

**Cause.** A chain's first link carries the exact balance, and each later link only a difference. `FeedClient` postponed a restart of its
publication while every subscriber was congested, but kept sending `CONTINUE` publications. These followed a gap: either the chain ends that
were dropped while publishing was off, or the change to a new engine. The relay ignores `CONTINUE` until a `RESTART`, but the
`RESTART` for its previous request was still in the link, and after a rebuild it expected none. It appended a new chain to an old one, and so
counted the balance twice. The replicas stored the forwarded outcome without settling their own check, although the results in the same message
were enough to do so.

**Fix.**

1. A subscriber that is new, or whose replica has a new engine, gets nothing until the next restart. This is a property of the sender's stream,
   so it holds whatever the relay did with its requests, and also for relays of the previous release. It covers the other causes of an off and on
   (a lagging relay's overflow of held publications; a detach and reattach), a second congested subscriber, a snapshot's installation, and a leaf's
   copy of the stream. Those were checked by reading and by the simulator's random congestion, and have no script of their own.
2. Publications are numbered, whether they are sent or not. A relay that sees a gap before a `CONTINUE` logs `publication_gap`, drops the chains and
   requests a restart. With the first change that should never happen, and the simulator fails if it does.
3. A forwarded outcome waits, within one drain of the graph, until the other results have settled what they can of its checks. A contradiction is
   corruption, as it already was for a settled check. The comparison now also covers rejections: one that names a check which passed here, or a
   later check than one which failed here. A check that still depends on an undecided transfer cannot be compared, and its outcome is accepted.

**Rejected, by reasoning.** Echoing a number of each `SET_PUBLISHING` leaves the rebuild. Restarting at once despite congestion repeats the whole
backlog into a full queue.

**Cost.** Each publication has about 9 more bytes. A relay requests the numbers by a trailing byte that earlier replicas ignore, so the link protocol's
version is unchanged. A replica now evaluates the checks that the relay has already decided. After a rebuild behind congested links, it publishes nothing
until a link drains or is replaced. A ledger node of the previous release has the defect until it is upgraded.

**Tests.** `CongestedPublisherTest` has both paths and a dropped publication, and `DependencyGraphTest` has four contradictions. All failed before the fix.
The simulator had passed 20,000 seeds with this defect, because its traffic never filled a send queue. It now congests routes, and scripts the changes of publisher with random timing.

| Without the fix | Result |
|---|---|
| First version of that fault: four accounts, and the other ledger cut off late | 2 of seeds 0 to 999 failed, and 1 of 12 scripted timings |
| Six accounts, so that chains end between their uses, and an earlier cut | 6 of those seeds failed with "acknowledged outcome is final", and 10 of 12 timings |

With the fix, the same 1,000 seeds passed.
