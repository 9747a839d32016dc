# Confirming batch time without a round trip

**Problem.** [Clock rounds](clock-rounds.md) made each batch wait for a round trip to a peer. That added 0.5 ms to the sequencing stage on one machine, and
four messages to each batch. Between regions it adds 5 ms, until a witness answers.

| Option | Verdict |
|---|---|
| Followers validate the time of an entry | Not built. A stale time looks like a late message. |
| The batch takes the gateway's time | Not built. One wrong gateway would move it. |
| Any gateway's agreeing stamp confirms all pending chunks | Rejected by reasoning. After a suspension of the leader, an old stamp in a socket agrees with its stale clock, and would date a fresh chunk. |
| **Each chunk's stamp sets a lower bound, and another zone's agreeing stamp an upper bound (chosen)** | A batch whose bounds do not meet waits for a round, as before. |

A gateway on the leader's host shares its suspensions, so its chunks always wait for a round. A layout with a gateway on each sequencer's machine therefore gains little.

**Gain.** On one machine at 100,000 transfers/s and 485 batches/s, the sequencers sent 64 clock requests a second, of which 30 are periodic. Before, the leader sent two for each
batch. In a cold start on an overloaded machine, about 30% of the batches needed a round; we infer that stamps arrived over 2 ms late. In the simulator, with followers 20 ms away, a placement takes at most
23 ms instead of 26. Latency on real machines is not measured.

**Cost.** Batch time may be behind a chunk's send by a further 2 ms and half a round trip. A jump of the leader's monotonic clock goes unnoticed for up to 200 ms if a gateway of another zone is wrong by the same amount.

## Bugs that the new schedules found

| Test | Cause | Fix |
|---|---|---|
| `ignoresShortJumpAtAnyPointOfABatch`: 3 ms ahead | With a zone down, a slow reply of the peer was the deciding upper bound, and only the witnesses' delay was subtracted | The peer's own time decides within both delays |
| The same test, one batch later | A round kept the time of its request, although its reply had lowered the group's time | The reply caps it |
| `SequencerSimulationTest`: a sequencer never became ready | It fetched a redundant segment at the end of a gap that no peer could fill, dropped it, and fetched it again | That segment stays |
| `AbsentCopyHeapTest`: no snapshot was installed | A slow disk left over 30 s between two requests, so the source ended the session | Keep-alives while the disk makes progress |

## Clocks that are not synchronized

On a cluster of virtual machines the wall clocks differed from one of them by up to 47 ms. The leader sent 370 more packets a second to each follower of another zone than to the one in its own,
at 480 batches a second, so about three quarters of the batches needed a round. Synchronizing the clocks changed the p50 at 200,000/s from 44 to 28 ms in consecutive runs, but the hosts' noise
is about half of that difference; the round itself takes 2 to 3 ms.

| Option | Verdict |
|---|---|
| The gateway stamps with the leader's time | Rejected: the stamp would follow a jump of the leader. |
| The replies to appends serve as rounds | Rejected by calculation: their time is about 4 ms old, which is the tolerance. |
| The leader reads each gateway's clock by round trips | The safe bound is a round trip behind, which again is the tolerance. |
| **The leader subtracts each gateway's offset from the times that rounds have confirmed (chosen)** | No new message. The rounds fell to about 27 a second, at 197 batches. |

A gateway is measured again after 32 of its stamps have disagreed in succession. Without "in succession", only late chunks would be sampled, and a right clock would get a wrong offset.
The corrected stamp is just another clock, so the earlier argument holds: it confirms only a time that the group's clock agrees with. `SequencerClockTest` covers a jump, a suspension and a slew of the leader
after the measurement, and a slew during it.
