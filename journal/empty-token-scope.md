# An empty scope created an unscoped token

Found by a model's independent test of the limits.

## Symptom

`token create --scope ,`, as from two empty shell variables, created a token that could debit every account.

## Cause

The option parser drops trailing empty values, and the Java client took an empty list to mean every account.

## Fix

The client refuses an empty list, and has a method without a scope for an unscoped token. The command and the HTTP API both use it.

## Cost

A Java program that passes an empty list must drop that argument when it moves to the new client.

## Test

`ClientCommandsTest.scopeWithoutARangeCreatesNoToken`.
