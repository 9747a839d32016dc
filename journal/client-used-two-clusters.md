# One client committed an id in a source and in its restore

**Found by** reading, and shown on real processes by a model testing replicas and restores.

**How it showed.** A rehearsal with `--keep-authority` has the source's tokens and certificate authority. A client with a gateway of each failed over, and its id committed in both.

**Cause.** Nothing told a client which cluster a gateway belongs to.

**Fix.** `WELCOME` has the cluster id. The Java client keeps the first, and sends no call to a gateway with another.
Over HTTP the id is the header `Hexmoor-Cluster`, which the Python client returns, and which the gateway checks before the request has any effect.
A client without a first reply has no id, so `restore` also refuses `--keep-authority` while the source is unfenced.

**Cost.** A running client no longer follows a restore at the same addresses. It gets `history_lost`, as it did if it had seen a lost position.

**Tests.** `ClientSessionTest.sendsNothingToAGatewayOfAnotherCluster` and `test_client_submits_nothing_to_a_second_cluster`.
