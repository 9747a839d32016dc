# A revoked token kept its principal's HTTP connection slots

**Found by** a model's independent reading of the clients, and confirmed by the test below.

**Symptom.** Requests with an invalid token kept a connection alive in its earlier principal's share of `max_client_connections`.

**Cause.** A connection got an owner at each authenticated request, and never lost it.

**Fix.** It becomes anonymous after a request without a principal.

**Cost.** At the limit, a connection whose last request was for health, metrics or status can be replaced.

**Test.** `HttpServerTest.requestWithoutAValidTokenReleasesThePrincipalsSlot`.
