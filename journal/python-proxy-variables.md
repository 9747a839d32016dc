# Unrelated proxy variables crashed the Python client

Found by a model testing the client's installation.

## Symptom

`Client(...)` raised `ImportError` or `InvalidURL` with a SOCKS proxy in `ALL_PROXY`, or an IPv6 range in `NO_PROXY`, although the gateways needed no proxy.

## Cause

httpx builds a transport for every proxy variable when its client is created.

## Fix

`find_proxy` asks `urllib.request` which proxy applies to each endpoint, and only that one is parsed. httpx no longer reads the environment.

## Test

`test_proxy_variables.py`
