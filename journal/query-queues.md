# Lookups and totals were neither shared nor bounded

**Found by** a model's reading of the query code, as two leads.

| Lead | Cause | Fix | Test |
|---|---|---|---|
| One principal's totals, or lookups of archived records, delay another's | They entered their background queues without a permit | They take turns by principal. Totals do so after their capture, which they still share. | `QueryFaultsTest.totalsOvertakeTheFloodOfAnotherPrincipal`; none for the lookups |
| Lookups accumulate while the archive hangs | The limit on queries stopped counting a lookup at its timeout, but its cold check stayed queued | The pool drops cancelled lookups whenever its queue has doubled | `SealedIdsTest.cancelledLookupsDoNotAccumulateWhileTheArchiveHangs` |

**Cost.** A lookup that waits for a permit polls for it every 5 ms.
