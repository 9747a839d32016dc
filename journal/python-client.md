# The Python client

**Problem.** Members without a JVM had only raw HTTP, where the retry rule is easy to get wrong: a `refused` after a lost reply says nothing about the first attempt.

| Decision | Options | Choice |
|---|---|---|
| Protocol | The binary protocol has order across retries and less CPU. HTTP passes proxies, and needs no second codec. | HTTP. Python's JSON handling limits the rate long before the gateway does. |
| Which failures prove "not sequenced" | Any error document of a gateway; or only a failed connect and the documents of status 4xx other than 429 | The second. The API does not promise that 429 and 503 precede the submission, and a wrong `unknown` costs one retry where a wrong `refused` can pay twice. |
| Choosing a gateway | A list in order; a configured region; the first to answer `/readyz` | The last. It needs no setting, skips dead gateways at once, and finds the nearest region. |
| Encoding | For each attempt; or once | Once, so that a caller who changes its dictionary during a retry cannot cause `id_conflict` |
| Missing ids | Generate one; or refuse | Refuse. An id that the caller has not stored cannot be retried after a crash. |

The tests run the built wheel against a real cluster. A loopback proxy drops, delays, truncates or replaces a reply after the gateway has committed, and each of those is followed by each kind of refusal.
