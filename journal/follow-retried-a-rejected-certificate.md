# `log export --follow` retried a rejected certificate without end

**Found by** a model's reading of the code, and then shown against real processes.

**How it showed.** With a `client.toml` that did not trust the cluster's authority, the command waited for the whole 60 s of the test and did not exit.

**Cause.** The client reports every failed connection as `gateway_unavailable`, which the command took for an outage.

**Fix.** The client's message now says that the certificate was rejected, for a wrong authority or host name. The command fails on that message. The result code is unchanged, so other callers retry as before.

**Cost and limits.** The message is that of the last gateway tried. If only some gateways have a bad certificate and the others are down, the command may therefore fail or wait. A name that does not resolve still counts as an outage.

**Test.** `ClientCommandsTest.followerFailsOnAnUntrustedCertificate` timed out before the fix.
