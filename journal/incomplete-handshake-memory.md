# Incomplete TLS handshakes exhausted a small heap

**Found by** a model's independent test of the fixes for hashes and connections, on real processes.

**Symptom.** With `tls_provider=jdk`, 9,400 connections without credentials stopped a gateway with 256 MiB.

**Cause.** That engine keeps up to 32 KiB of a handshake message. The clients' limit assumed 16 KiB, and the node port's ignored the heap.

**Fix.** `ConnectionLimits` fits both to the heap and the provider. Lowering `jdk.tls.maxHandshakeMessageSize` was not built, because it would also limit the certificates of the archive's store.

**Cost.** Fewer connections on small heaps.

**Test.** `ConnectionLimitsTest` checks the sum. The original case holds on real processes.
