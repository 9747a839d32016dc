# A silent name server stopped the Java client

Found by a model's independent test of the clients and connectors.

## Symptom

A call with a timeout of 2 s took 10.2 s beside a healthy gateway.

## Cause

Netty's default resolver blocks the event loop, which also runs the deadlines and the current connection.

## Fix

`BackgroundResolver` calls the same system resolver on other threads. Netty's asynchronous resolver would add a dependency, and bypass the system's name services.

## Cost

One short-lived thread for each concurrent lookup.

## Test

`TlsTransportTest.blockedNameLookupDelaysNoDeadline`.
