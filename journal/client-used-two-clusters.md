# One client committed an id in a source and in its restore

**Found by** reading, and shown on real processes by a model testing replicas and restores.

**How it showed.** A rehearsal with `--keep-authority` has the source's tokens and certificate authority. A client with a gateway of each failed over, and its id committed in both.

**Cause.** Nothing told a client which cluster a gateway belongs to.

**Fix.** `WELCOME` has the cluster id. The Java client keeps the first, and sends no call to a gateway with another.
A new process has no first id, so `restore` must also refuse `--keep-authority` while the source is unfenced.

**Cost.** A running client no longer follows a restore at the same addresses. It gets `history_lost`, as it did if it had seen a lost position.

**Test.** `ClientSessionTest.sendsNothingToAGatewayOfAnotherCluster`.
