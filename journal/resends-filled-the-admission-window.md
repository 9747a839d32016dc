# A client's resends filled the admission window

## How it showed

On 120 two-core machines, a closed loop with 200,000 unanswered calls on 12 connections had up to 164,000 transfers refused as
`ledger_backlog`, although the mean wait was about 130 ms. Its p99 was three to four times its p50.

The first guess was that the window starves slow gateways. The gateways' metrics contradict it. In one run of 11 s:

| Gateway | Stolen time | Duplicates, of which the workload causes about 5,500 | Mean wait for the window | Refused |
|---|---|---|---|---|
| 0 | 1% | 32,788 | 113 ms | 45,488 |
| 10 | 4% | 15,137 | 119 ms | 0 |
| 9 | 8% | 20,152 | 45 ms | 0 |
| 7 | 17% | 13,574 | 55 ms | 0 |
| 1 | 48% | 7,784 | 44 ms | 0 |
| The seven with no extra duplicates | 2-22% | 5,120-6,933 | 11-50 ms | 0 |

## Cause

The extra duplicates are the resends of clients that [moved](gateway-selection.md). The chain below is inferred from these counts and the code.

1. At saturation single probes exceed 50 ms, and one won comparison moved a client with about 16,000 unanswered calls.
2. The new gateway charged each repeat 26 instead of 2, for a read of the history. That fits old ids, but these originals had just been executed.
3. The window then admitted a thirteenth of its rate. A closed loop that sends to its connections in turn moved its calls into that queue, which
   passed the 32,000 operations above which a gateway refuses.

## Fix

| Change | Test | Without it | With it |
|---|---|---|---|
| Only a repeat whose original is a second old, or a conflict, raises the cost. The lookups already use that age. | `AdmissionControlTest.resendsAfterAFailoverAreAdmittedAsFastAsFreshOperations`: 10,000 resends; fresh ones take 67 ms | 224 ms | Under 84 ms |
| After a second with over 4,096 unanswered calls, a candidate must win four comparisons, unless the gateway is silent | `LatencySamplerTest.saturatedConnectionMovesOnlyIfProbesStaySlow`: a delay of 150 ms in each of 20 seconds | 3 moves | None |

A delay of 200 ms or more can still win all four. On the busiest ledger an original may leave memory within the second; the reported backlog then
limits the window, as for any other cost. The window gives each gateway an equal rate, so two clients that share one still wait longer than the others.
