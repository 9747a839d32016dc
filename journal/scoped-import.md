# A row outside the scope left an import partly applied

Found by a model's independent test of the clients and connectors.

## Symptom

One such row left 69,631 of 200,000 accounts opened, with an error.

## Cause

Validation ignored the scope, so the gateway refused the row only after 17 batches had been sent.

## Fix

The client keeps the scope that the gateway sends, and the import checks every row against it first.

## Cost

One more pass over the rows in memory.

## Test

`ClientCommandsTest.importAndExportFollowTheTokensScope`.
