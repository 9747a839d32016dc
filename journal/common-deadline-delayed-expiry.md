# Holds with a common deadline delayed every expiry on their ledger

Found by a model testing the core on real processes.

## Symptom

With 30,000 holds at one deadline, another account's hold that was due 0.1 s later expired 7.5 s and 3.2 s late, on a machine with a load average of 70 to 90.

## Cause

One sweep took 256 parts at a time, with three sequential round trips, and later deadlines waited for its end.

## Fix

Three sweeps take new ranges of deadlines in parallel. A page has 2,048 parts, whose records are read in parallel, and a sweep asks the sequencer for its time only until that has passed the deadline.

On real processes, with two gateways and a load average of about 30 or more:

| Holds at one deadline | The later hold's delay | The last of them | Log entries |
|---|---|---|---|
| 30,000 | 0.1 s | Not measured | Not measured |
| 100,000 | 0.07 s | 1.3 s | 163,138 |
| 100,000 | 0.16 s | 3.8 s | 184,130 |

## Still open

The holds that share the deadline can themselves take more than the promised second, and so can another hold with that deadline. Pages are still sequential, and the second gateway repeats most of the first one's expiries.
Dividing the holds among the gateways is untried.

## Test

`CommonDeadlineTest.laterHoldOvertakesThem`. `allAreReleasedWithinASecond` is expected to fail with 60,000 holds; 20,000 passed it.
