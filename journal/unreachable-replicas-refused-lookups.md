# A gateway with lost or slow links to the replicas refused fresh random ids

**Found by** a model's reading of `RetryLookups`, and seen once in an independent test.

**How it showed.** In simulations, once a ledger had deleted archived history:

- A gateway that reached its relays but none of its replicas refused every fresh random id as `overloaded`.
- So did one with a delay of 150 ms to them.
- A gateway that started without those links sequenced old retries, which then stalled their accounts during an archive outage.

**Cause.** [The lookup](retry-at-the-start-of-an-outage.md) had become mandatory, but had only direct links, and dropped a request after 100 ms of silence. Unknown intervals counted as empty ones.

**Fix.** After the direct links, a gateway asks each silent replica through its relay, and prefers the route that answered for 10 s. It fetches the intervals that way too. A late reply still counts,
and a lookup waits 500 ms for one before it is refused. Unknown intervals contain every id.

| Rejected, by reasoning | Why |
|---|---|
| The Java client changes its gateway | It helps no HTTP client and no released one. |
| Sequencing unanswered ids while the archive looks healthy | An outage is detected up to 4 s late. |

**Cost.** Two messages of link protocol version 4. On such a gateway, lookups wait about 300 ms once in 10 s, when it tries the direct links again. If no replica answers, each gets the request twice,
and the refusal comes after about 1.1 s instead of 0.3 s. Longer round trips are still refused.

**Tests.** In `OldRetryTest`, the three whose names start with `gateway`.
