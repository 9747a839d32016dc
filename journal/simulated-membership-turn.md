# The simulator never released held messages

Found by a model's run of 4,000 new simulator seeds.

## Symptom

In seed 70000989, an added gateway waited for a leader without end.

## Cause

The leader held the gateway's first message until it had the new layout. `Membership.doWork` releases such messages, and a real process calls it, but the simulator called the node directly.

## Fix

The simulator calls `Membership.doWork`, as a real process does.

## Cost

None.

## Test

The kept seed.
