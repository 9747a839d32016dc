# Statements that waited for a second replica filled a gateway's heap

**Found by** a model's independent test of the [compared reads](../docs/internals/architecture.md#reads), which caused it.

**Symptom.** With one replica down and another's statement thread hung, pages of 10,000 entries ended a 256 MiB gateway with `OutOfMemoryError`.

**Cause.** A page that waits for its confirmation is kept decoded, at about 400 bytes an entry. Its permits stood for 100.

**Fix.** A statement takes four times as many permits.

**Cost.** One principal can have about 12 pages of the largest size in flight on a gateway, instead of 48.

**Test.** `StatementPermitsTest` fails without the fix.
