# Nodes checked tokens only with removed gateways

Found by two models' independent tests, of the clients and of the operator's tools.

## Symptom

After the only gateway was exchanged, all other nodes accepted a revoked token for status, and gave new tokens 503.

## Cause

`TokenChecker` kept the layout of the node's start, and always asked the same three gateways.

## Fix

It reads the current layout, and each check starts after the last gateway that failed to answer.

## Cost

None.

## Test

`TokenCheckerTest.findsTheOnlyAnsweringGatewayAmongThoseAddedSinceTheStart`.
