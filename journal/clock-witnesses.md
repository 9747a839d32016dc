# Two wrong clocks, or one with a sequencer down, moved batch time

**Found by** a model's check of the documents and its reading of `GroupClock`.

**How it showed.** In simulations:

- With two sequencers a day ahead, a transfer with an hour left was rejected as `expired`.
- A leader that began to drift while a sequencer was down took batch time with it.
- With one clock behind and one sequencer down, a period of delayed messages lowered the time, and it did not recover.

**Cause.** Only the three sequencers' clocks had a vote.

**Fix.** Each sequencer also probes two witnesses in each zone. If five of the nine clocks are certainly on one side of the median, the time moves to their bound.
A zone has three of the nine, so its time source cannot decide. While the sequencers differ by over 1 s and the unanswered probes could decide either way, the leader
admits nothing, and clients get the retryable `sequencer_unavailable`.

| Option, compared on paper | Verdict |
|---|---|
| The gateways as witnesses, since they already poll the sequencers | A cluster can have a single one, or all in one zone. |
| Every node | The largest zone or machine would decide. |
| A plain median of nine | Clusters that synchronize only their sequencers would get a wrong time. Witnesses therefore cannot move it past every sequencer's clock. |
| Witness samples that expire after 1 s | After a pause, the leader would follow two wrong clocks for one round trip, and batch time never decreases. The bounds widen with age instead. |

**Cost.** Six more links for each sequencer, with five requests a second on each, and two sorts of nine numbers for each Raft message and batch. Speed was not measured.
One wrong sequencer now moves the time if four witnesses are wrong in the same direction, and halts the log if four do not answer. The witnesses count only once all of them are upgraded.

**Tests.** `KnownIssuesTest.twoWrongClocksExpireNoTransfer`; `SequencerClockTest.ignoresDriftOfLeaderThatBeginsWhileOneSequencerIsDead` and the tests after it.
`followsJumpOfTwoClocks` asserted the bug. As `followsJumpOfFiveOfTheNineClocks`, it has the same assertions.
