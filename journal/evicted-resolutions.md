# Resolutions that wait for their hold are evicted

## Problem

A model testing the core killed all nodes just after an FX hold, its post and a burst of FX transfers, and kept EUR down. The crash forgot the hold's outcome, so the replayed post waited for it.
One such resolution prevented the [eviction](waiting-work-overflow.md) of the whole graph, and USD refused every transfer until EUR returned. The [early sync](strict-probes-deleted.md) had hidden this by keeping the forgotten operations within the heap.

## Options

| Option | Assessment |
|---|---|
| Restore the early sync | It misses a slow disk, and a shadow that replays an old hold. |
| Keep the resolution in the heap, and evict the others | Evicted operations must precede all others. |
| Keep a waiter in the heap for each evicted resolution | Waiters are not in a checkpoint, so none could start during the outage. |
| **Look up the hold whenever the resolution's batch is loaded** | No new state or format. Chosen. |

A hold in the same batch settles its resolution as it does in the graph. A hold in an earlier batch cannot be decided while the resolution's batch is loaded, so one lookup at the load suffices.
A resolution that is certain to be rejected no longer stores its hold's position, which is then read from the history.

## Tests

`HoldExecutionTest.everyTimeOfEvictionGivesTheSerialResults` ignored refused evictions. It now requires each to succeed, which fails in 565 of 600 logs on the earlier code.
`EvictionTest.postOfAForgottenHoldIsEvicted` scripts the crash; a first version with a slow disk passed on the earlier code too. On real processes, USD committed 2 s after the restart (one run); it had committed nothing for 60 s.
