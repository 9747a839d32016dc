# A lookup denied a transfer that the client had seen

Found by a model's independent test of the clients and connectors.

## Symptom

On a gateway that was cut off from the sequencers, a client with `monotonicReads` saw a transfer in a balance, and then got `not_found` for its id.

## Cause

The position came from the relays, and was newer than the gateway's token table. A principal that the table lacked counted as having no transfers.

## Fix

The gateway then asks the leader, whose table precedes its answer. Without a leader the answer is `sequencer_unavailable`.

## Cost

A lookup for a principal that does not exist needs a leader.

## Test

`TokenLeaseTest.lookupDoesNotDenyAPrincipalThatTheCachedTableLacks`.
