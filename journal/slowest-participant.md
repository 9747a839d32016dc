# Hiding slow copies and slow sequencers

The figures are from `RelayRoundsTest`, with a mean round trip of 3 ms.

## Votes by participant

**Problem.** A zone voted for an FX transfer once all of its participants had passed there. Two slow copies in different zones therefore delayed
it, although each ledger had two fast ones. A third of the 120 machines had 25 to 59% stolen time.

**Decision.** The gateway accepts a commit once each participant has passed in any two zones. A root without leaves now also sends its partial merges.

A transfer commits if all of its participants pass. A diverged copy can make only its own zone's passes wrong, so one of any two is right. Replicas
already applied that rule to fetched verdicts. `OutcomeVotesTest` checks every subset of nine passes, and `OutcomeAgreementTest` has a copy that alone passes an overdraft.

| Mean latency of USD and EUR transfers, ms | By zone | By participant |
|---|---|---|
| No slow copy | 22.3 | 22.2 |
| USD's copy in zone 0 and EUR's in zone 1 send 20 ms late | 40.9 | 26.3 |

Rejections, deferred checks and the outcomes that replicas receive still need two whole zones.

## Choosing a sequencer

**Problem.** A relay left a sequencer only when it was 60 ms behind, for whichever came next, and returned to its zone's first sequencer 2 s later. At full
size, relays thus kept returning to one with a round trip of 23 ms.

**Decision.** A relay compares the arrival times of two subscriptions for 0.4 s before it moves or returns. The second omits all records, so no message changed.

| Option | Why not |
|---|---|
| Follow whichever is first | The leader is usually first by a hop, and is the busiest sequencer. A move needs a lead of 5 ms. |
| Probe at a fixed interval | Each probe costs a handshake. A relay probes only outside its zone, or while its batches' mean delay exceeds the smallest by 5 ms. |
| Compare with a subscription that has only heartbeats | Its samples would miss the candidate's stalls. |

With 6 ms added to one follower, two of its zone's three relays were on it after 4 s of load before the change. Now all have left by then, and none returns until it recovers.
A sequencer whose delay is constant and below 60 ms is not detected.

**Found on the way.** `SequencerReplacementTest` crashed two of five voters as soon as any node had adopted the fifth. A follower can commit that step before the leader, whose
group of four then has no majority. The test now waits for the leader's layout.
