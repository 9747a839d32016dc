# Refusals for unknown ledgers reserved no memory

**Found by** a model's independent reading of the clients, and confirmed by the test below.

**Symptom.** A body of 200 openings on an unknown ledger, whose refusals exceeded the principal's share, was not refused with 429.

**Cause.** The gateway reserved memory only for the refusals of the parser. The client refuses an unknown ledger later.

**Fix.** Each element with an unknown ledger is reserved as a refusal too.

**Cost.** One more lookup for each leg of an HTTP transfer, not timed.

**Test.** `HttpServerTest.reservesTheRefusalsOfUnknownLedgers`.
