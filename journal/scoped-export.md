# An export failed with a token whose scope omits a ledger

Found by a model's independent test of the clients and connectors.

## Symptom

`accounts export` exited 1 with `forbidden`, after the rows of earlier ledgers.

## Cause

It listed every ledger of the cluster.

## Fix

It skips the ledgers outside the scope.

## Cost

None.

## Test

`ClientCommandsTest.importAndExportFollowTheTokensScope`.
