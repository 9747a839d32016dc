# An import accepted rows that had lost fields

Found by a model's independent test of the clients and connectors.

## Symptom

An export that was cut in its last row opened a frozen account as open, with a limit of 50 for 500,000. A row without its balance took the limit as the balance, and a sort code as the limit. Both exited 0.

## Cause

A missing field was read as an empty one. The first fix of [split amounts](import-split-amount.md) still accepted such rows.

## Fix

A short row is an error. Only a last column `state` may be omitted, in a file with no ignored column and on a row with a line ending. A row above the header now also counts as an account if it has a ledger code and two numbers.

The first version accepted an export that was cut directly before `frozen`, as a second model's test showed. An empty last `state` now needs a line ending too.

A file that is cut between rows or inside a last numeric column is still valid CSV, and cannot be told from a complete one.

## Cost

Files that omit empty trailing fields of ignored columns are refused, with the cause.

## Test

`AccountFileTest.stateMayBeOmittedUnlessTheFileEndsThere`, `stateMayBeEmptyUnlessTheFileEndsThere`, `ignoredColumnHidesNoAmountAndNoRow` and `malformedAccountAboveTheHeaderIsNotSkippedAsATitle`.
