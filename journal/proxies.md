# Restarting gateways behind proxies

**Problem.** Three graceful restarts behind nginx and HAProxy failed 207 of 78,509 requests. A stopping gateway refused work at once, and accepted connections
only to close them.

| Option | Result |
|---|---|
| Let the proxy resend failed POSTs | Rejected: a second gateway's `refused` would hide that the first had sequenced the transfer. |
| Fail `/readyz`, and serve for a delay | Enough only for a proxy with health checks. Debian's nginx has none. |
| Also close the listeners, answer with `Connection: close`, and wait for idle connections to leave the proxy's pool | Chosen |

A starting gateway also delays API requests until it knows a leader, because nginx uses a port as soon as it is bound.

**Result.** `RollingChangeTest` restarts three gateways under POSTs that nobody retries: none of 15,134 failed.

**Cost.** A gateway's stop takes 7.5 s longer. `cluster stop` skips that with a marker file. A second signal would have been simpler, but some supervisors send two.

**Several addresses.** A link owns its channel from the start, and Netty closes a channel whose connect fails. So `AddressSelector` finds an address that accepts
with a connection of its own, and only for a name with several. Trying the next address at the next attempt would have failed every one-shot command.
