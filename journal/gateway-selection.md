# Leaving a slow gateway

## Problem

The Java client left a gateway only after 750 ms of silence, or 3 s without a result. On the reference cluster at 200,000/s,
a paused gateway gave a p99 of 840-880 ms in that second. One whose packets were delayed by 100 ms kept its clients, at
220 ms, for as long as the delay lasted.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Finding |
|---|---|
| A shorter `failoverTimeout` | It misses a delayed gateway, which is never silent, and every election or collection makes all clients resend |
| Judge by the latency of results | A waiting ledger or an admission queue looks the same, and moving only adds load |
| Judge by pings | They do not cross the gateway's links to the cluster |
| Send everything to two gateways | Twice the log |
| A standing second connection | It saves a handshake, and doubles the connections of 10,000 clients |
| **Probe with a read of the sequencer's position; on a slow one, probe two gateways at once** | A delay that both share causes no move |

A move is a failover: every unanswered call is resent in order, so order and exactly-once results need no new argument. Three
additions keep it cheap.

- The old connection stays open for 500 ms, and its outcomes count. Its errors do not, since another attempt is in flight.
- After a move, the client sends ten times the resent bytes, or waits 10 s, before the next.
- Clients return to their first gateway after a random 5 to 10 s. Otherwise each short pause would empty a gateway for good.

Connections below about 400 transfers/s probe and react ten times later, or an election would start thousands of handshakes.

## Measurements

Three four-core machines with a sequencer, a relay and 40 ledgers each; gateways on four, two and two cores; `clearing` at
200,000/s on 12 connections. The p99 of an undisturbed second was 20-35 ms. No transfer failed.

| Fault on one gateway | p99 in that second, ms | In the next |
|---|---|---|
| Paused, client of release 1.0.0 | 803 | 545 |
| Paused | 154, 172, 116 | 48, 23, 25 |
| Its packets delayed by 100 ms | 232, 193, 234 | 21, 27, 25 |
| Its packets dropped | 182, 152 | 39, 22 |
| Its packets dropped while a second gateway is delayed | 279 | 221 |

When a cut-off gateway was reconnected, one or two seconds had a p99 of 113 to 183 ms, in both runs that covered it. The
probable cause is that it then sequences what its clients have already resent. The same runs had three more seconds at 125 to
444 ms with no fault, whose cause was not found.

`bin/scenario slow-gateway --rate 50000` on one shared machine gave 111 ms for the pause and 117 ms for the delay, and at
most 20 ms in all other seconds. 4,000 simulator seeds contained 121 moves, and none broke the order or gave a second result.

## Noise

One probe decided each comparison. With three equal fake gateways whose probes take a random 50 ms on average, a client moved 125 times
in two minutes, and each move resends its calls. Where probes usually take over 40% of the threshold, a candidate must now win four
comparisons in a row, unless the present gateway is silent. That leaves at most two moves. It has not run on real machines.

## Differences below a tick

On 120 two-core machines, about a quarter had 25-59% stolen time. At 200,000/s the worst gateway's sequencing stage took 17-29 ms at
p50 against 8-15 ms, and its reply stage up to 25 ms at p99 against 5 ms. One such gateway in twelve carries 8% of the transfers,
so it sets the p99. The threshold of 50 ms, counted in ticks of 25 ms, never saw it.

`LatencySampler` now repeats a busy connection's regular probes on one random other gateway, timed in nanoseconds. The client moves
if the mean gain over 32 to 128 pairs is 3 ms, a fifth of its latency, and three standard errors. The alternatives were rejected by reasoning.

| Choice | Alternative, and why not |
|---|---|
| Means, each sample clamped to the threshold | Medians: stolen time delays a minority of probes |
| A ratio of 1.25 | 1.5: one measured slow gateway had 16.8 ms against 11.8 |
| A comparison for each 400 KB sent, with a backoff to 20-40 s | A timer alone: 500 connections at 400 transfers/s would make hundreds of handshakes a second |
| Resend, only with at most 4,096 unanswered calls and no retry round | Drain first: every call of one round trip would wait for another. The limit also excludes moves at saturation, where any idle gateway seems faster. |
| No return to the first gateway, until a backlog lasts 5 s or the traffic is light | Return when it is equal: an idle slow machine adds only 1-2 ms, so the client would oscillate |
| The delay after a move grows fourfold, up to 10 minutes | A fixed delay: a client whose own load slows any gateway would move for ever |

`LatencySamplerTest` uses six fake gateways whose probes take 10 ms on average. A client leaves one that adds a random 6 ms within 15 s, and
makes no move among equal ones in two minutes.

## Cost

More results have `duplicate` set although the caller submitted once. Commands print such counts, so they use a threshold of 1 s.

## A move while a ledger fails

With three replicas of a ledger paused under `tight-makers` at 200,000/s, 7,039 transfers timed out, and 28,213 and 44,178 on a busy machine. Another run had none.

| Guess | Result |
|---|---|
| The standbys' chains stay undecided. | Wrong: both had no undecided operation 1.5 s after the pause. |
| The gateways' fetches get no answer. | Wrong: they ended within 2 s, and almost no operation expired on a gateway. |
| The client resends after a move, and the new gateway refuses the ledger. | `previousConnectionAnswersOperationsThatTheNewGatewayRefuses` reproduces it. |

The fault's burst of work slows the probes, so a client moves. It closed the previous connection after 500 ms, before the standbys took over, and ignored its outcomes for operations that
waited for a retry. It also ignored its refusals, so those operations stayed unknown. The connection now stays open until each of its operations has a result, and both kinds count.
One further run on the busy machine had four moves and no timeout, although it held only half of the offered rate.
The Python client had the same fault in another form: each attempt asked the gateway for a timeout of 2 s, so a later outcome reached nobody. One attempt at a time now
gets the rest of the call's timeout, and stays open during the retries. It also stayed with a gateway that refused as `overloaded` because it was stopping.

An operation on a connection that fails, or that a second move closes, still ends as `timeout` while its ledger is unavailable.
