# A lagging replica let an old retry be sequenced during an archive outage

**Found by** a model's independent test of the core.

**How it showed.** The replica in the gateway's zone restarted on its old disk while the archive was down. During its catch-up, the retry of an archived id was sequenced. It stayed
undecided, and a fresh transfer from its account, that balance and the ledger's totals timed out until the archive returned.

**Cause.** A replica answered [lookups](retry-at-the-start-of-an-outage.md) at any position, and the gateway took one "no original" as final. This replica had not executed the original.

**Fix.** A reply starts with the replica's executed position. If that is below the position through which ids may need the archive, the gateway ignores its "no original" and asks the next
replica, also in a confirmation. An original that it finds still counts.

| Rejected, by reasoning | Why |
|---|---|
| A minimum position in the request | A new link has its protocol version only after the peer's greeting, so the first request to a restarted replica could lack the field. |
| No answer until the replica is caught up with its feed | A replica without a relay has every old id too, and each silence costs 100 ms. |

**Cost.** One item in the reply to each request, in link protocol version 4. A lookup that reaches a lagging replica takes a second round trip. A replica of the previous release sends no position, and is trusted as before.

**Tests.** `OldRetryTest.laggingReplicaAdmitsNoArchivedRetry` failed before. Its first version cut the replica off from its siblings and the sequencers, and passed without the fix; it now
drops only the replies to the catch-up. In the process test, all 189 retries were refused, and the fresh transfer and both reads succeeded.
`laggingReplicaOfProtocolVersion2AdmitsNoArchivedRetry` is expected to fail: its replica negotiates version 2, and so sends no position.
