# A new link made a slow gateway look fast

Found by `SlowNodeTest.gatewayThatStaysSlowCausesNoHandover`, after unrelated changes had shifted its timing.

## Symptom

With one gateway throttled to 20%, a healthy leader handed over in 5 of 14 runs that differed only in their start.

## Cause

The round trips to a gateway were kept with its link. After a new link, one sample in the gateway's running time gave a follower a mean of 0.3 ms against the leader's 32.
A first guess, that the probes followed the throttle's period, was wrong: their samples were evenly spread.

## Fix

The samples are kept by gateway. None of the 14 runs hands over.

## Test

The same test, unchanged
