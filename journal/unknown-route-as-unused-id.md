# An unknown route was taken for an unused id

Found by a model testing the Python client behind proxies.

## Symptom

With an endpoint such as `https://host/v1`, `find_transfer` returned `None` for every committed transfer.

## Cause

The gateway answered an unknown route with the code `not_found`, which also means that no transfer has the id.

## Fix

An unknown route keeps the status 404, and has the code `invalid_request`. That also corrects the released Python client, holds, and any other program that tests the code.
Refusing an endpoint with a path was rejected, because a proxy may strip a prefix.

## Test

`test_reads.py::test_unknown_route_is_not_an_unused_id`
