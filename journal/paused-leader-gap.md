# A paused leader's gap of 264 ms

**Found by** the scenario `leader-failure`, in one run. The target is 200 ms.

**On real processes it did not repeat.** Eight pauses of the leader of three sequencers at 200,000/s, on 22598a6b and a machine with a load average near 50, left gaps of 115 to 176 ms.
The election ended 105 to 130 ms after the pause.

**In the simulator** the gap has two tails.

| Tail | Cause | Result |
|---|---|---|
| A split vote, with five sequencers | A follower granted a pre-vote, and its own timer expired while the candidate saved its term. Both then ran in one term, and the next timeout is half as long again. | We tried delaying the follower's timer, once, to half a timeout after it grants a pre-vote. With 1 ms of latency and 2 ms a disk operation, the longest gap fell from 297 ms in 100 pauses to 186 ms in 200. In three other set-ups, splits fell only from 2 to 0 in 300 pauses, and three sequencers had a longer tail (285 ms in 200 pauses, against 195 in 100). Not kept. |
| Slow disks | The candidate's term, the voter's term and the first entries are fsynced one after another. | Open. At 10 ms a disk operation and 3 ms of latency, the median is about 220 ms with or without the change. With it, three sequencers at 2 ms had 2 of 200 gaps above 200 ms; one of them was elected after 122 ms, and the other after 125. |

The run with 264 ms had three sequencers, so we infer that it was the second tail. Sending the vote request before the candidate's fsync would save one step, but the restart rule's model would have to be checked again.
