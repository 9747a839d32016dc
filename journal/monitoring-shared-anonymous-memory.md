# Unauthenticated frames could take the memory of metrics and status

**Found by** a model's reading of the HTTP server, and confirmed by the test below.

**Symptom.** A monitoring response above 16 KiB was refused as `overloaded` with half of `client_buffer_bytes` free.

**Cause.** It has no principal, so it counted in the same share as incomplete frames of unauthenticated connections.

**Fix.** Monitoring responses have their own share.

**Cost.** None.

**Test.** `HttpConnectionTest.unauthenticatedFramesLeaveMemoryForMonitoringResponses`.
