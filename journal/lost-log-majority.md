# A log whose majority has lost its disks

## Problem

Zone 2 was down while zones 0 and 1 acknowledged a payment, and those then lost their disks. After their replacement the cluster paid the same money
again at the same position, and `status` reported no problem. An election without trusted votes needed all three votes, and two empty logs vote for anyone.

## Options

| Rule | Result |
|---|---|
| Wait if both other logs end before the candidate's commit index | Not built. One emptied disk beside one lagging sequencer looks the same, and that case is within the fault model, so it must need no operator. |
| Wait if two voters have empty logs | Not built. A sequencer that crashed between its first vote and its first entry has lost nothing, and one that was emptied and then received a few entries has. |
| A marker file from a start on an empty disk until the sequencer is trusted, or votes in a new log's first election | Chosen. It survives restarts and a partial catch-up. `LostMajorityTest` covers it, and the run on real processes no longer pays twice. |

The consent could not be a request with an admin token, because no token is verified without a leader. A setting would stay in place for the next loss. So the waiting
candidate creates a file, `recover` renames it, and the election or a restart deletes it. Consent cannot be given in advance.

## Model

`model/restart.pml` now also empties two disks together: no error in 18.8 million states, and an entry is lost without the rule. The step requires that the survivor neither leads
nor is a candidate. Check-quorum deposes a leader long before two disks can be replaced, unless its machine is suspended together with its monotonic clock.

Two disks that return as old copies carry no marker. Only a replica or the archive can show that loss.
