# Waiting balance reads exhausted the heap

**Found by** a model's independent test of the relays and the read path, on unchanged processes with 256 MiB heaps.

**How it showed.** While USD was paused, 16 reads a second of 9,999 idle EUR accounts and one waiting account stopped all three EUR replicas with
`OutOfMemoryError` within a minute. Large reads also stopped a node that waited for its siblings with an empty disk.

**Cause.** The limits counted reads, and not bytes.

- The observer of a waiting read referred to its whole request, 120 KB in that test.
- A replica kept 1,024 requests for positions that it had not reached, of up to 256 KB each.
- By reading: an account's first waiting read was always admitted, at 616 bytes, and stayed until the account was decided.
- By reading: a relay counted a held publication's own bytes, but retained the whole message with the other ledgers' sections.

**Fix.** An observer keeps only the position and the output stream. Early requests take at most half of the inbox's limit, and the oldest are dropped. A
node keeps at most 10,000 waiting reads, or a quarter of the size of its budget for undecided operations if that is more. Each replica has a part of that
number, and may use what the others leave. At the limit it cancels its oldest waiting request, whose gateway repeats it. Waiting reads no longer count
toward the limit that pauses the input. A relay copies a publication that it must hold.

**Rejected, by reasoning.** Refusing new reads at the limit would let stalled reads occupy it for the whole outage, and then no busy account could be read.
A timeout would starve the reads of an overloaded ledger.

**Cost.** One copy of each publication that arrives before its batch. Above the limit, a read takes a further attempt.

**Tests.** `BalanceReaderTest` and `PublicationQueueTest`. All four cases failed before the fix.
