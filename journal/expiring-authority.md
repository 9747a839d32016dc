# Renewed node keys hid the authority's expiry

**Found by** a model's independent test of the operator's tools, on real processes.

**How it showed.** After the runbook's renewal of every node key, the alert ended. `ca.pem` still expired, and curl then rejected the gateway.

**Cause.** The metric had only the node's certificate, and the runbook named `rotate-keys` only for leaks.

**Fix.** The metric has the earlier of both expiries, and the runbook names `rotate-keys` for it.

**Cost.** None.

**Test.** `TlsContextsTest.renewedNodeKeyDoesNotHideTheAuthoritysExpiry`.
