# A drained gateway counted as redundancy in the alerts

**Found by** a model testing the integrations.

**Symptom.** Of three gateways one was drained and one down, and `HexmoorRoleAtRisk` was silent.

**Cause.** `node_info` had the configured role, and an idle node is ready.

**Fix.** It has the running role, which is `spare` for a replaced relay or gateway. By reading, the alert still counts leaf relays with the roots.

**Test.** `HttpServerTest.replacedGatewayIsNoGatewayInItsMetrics` fails without the fix.
