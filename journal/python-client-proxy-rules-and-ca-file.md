# Two regressions of the Python client

Found by a model comparing the client with that of 3.0.0.

| Symptom | Cause | Fix |
|---|---|---|
| `NO_PROXY=https://host`, `https://host:port` and `other,*` did not bypass the proxy. | The choice of the proxy had moved from httpx to `urllib`, which lacks these forms. | `find_proxy` matches them too. |
| A forked child that could not read `ca_file` raised `ValueError` from `submit`. | The child's new pool had to load the file. | It uses the parent's certificates until the file loads. |

The child still prefers a TLS context of its own, because a thread of the parent may have held a lock of the inherited one.

**Tests.** `test_variables_that_do_not_apply_are_ignored` and `test_worker_needs_no_access_to_ca_file`.
