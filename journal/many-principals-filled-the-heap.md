# Many principals exhausted the ledger nodes' heap

**Found by** a model testing the documented limits on real processes.

**How it showed.** 15,000 principals submitted three transfers each, which together named all 40 ledgers of a node with 192 MiB. After about 35,000 transfers every ledger
node exited with `OutOfMemoryError`, and again at each replay.

**Cause.** The id index kept a histogram, an interval and the verifier's copy of it for each domain (principal and id format) of each ledger, above its limits and outside every budget.

**Fix.** `IdLimits.domainCount` bounds each structure that grows with the domains.

- A domain after the first 256 is charged 1,536 bytes of the id budget, and the filter shrinks accordingly. Domains may take three quarters of the budget.
- A histogram or a set of local intervals with more domains becomes one interval that contains every id. Its ids count as unordered, so the filter and the runs find them.
- The catalog takes at most half as many ordered domains. The ids of further ones count as unordered.
- A gateway replaces a ledger's intervals by that one interval if they exceed their part of an eighth of its heap.

| Option | Verdict |
|---|---|
| Refuse transfers of further principals | A cluster that is already full would still not start, and a member would be refused for good |
| Only smaller objects | Moves the crash |
| Share intervals among principals | Counters of different members overlap, so every fresh id would be searched in the archive |
| Merge only the smallest domains | Keeps the large members' ids ordered, but needs a set of tags beside every set of intervals. Not built |

**The format.** 3.0.0 would take an id in such an interval for a fresh one, so a manifest that has one is version 5, which 3.0.0 refuses. It cannot wait for cluster version 5:
`raise-version` refuses while nodes are down, and these nodes cannot start. At cluster version 4 the limit is therefore higher, one domain for each 2 KiB of the heap divided by the node's ledgers.
Below that, nothing changes on disk. Above it, the node cannot return to 3.0.0, although that release can hold some such states, above all if only a few of its ledgers have many principals.

**Tests.** `IdDomainLimitTest` measures the retained size at the limit and far above it, and checks every answer through evictions and power losses. `ArchivedIdsTest` does so for the gateway.
On real processes, the case above now commits all 45,000 transfers. A cluster that 3.0.0 had filled until all three ledger nodes exited started with this release. All 45,000 transfers were then sent again,
and the two balances that were read showed each exactly once.

**A wrong guess.** Charging from the first domain took a quarter of the filter of a 16 KiB budget, which two existing tests noticed.

**Cost.** Above the limit, ids cost as much as unordered ones, and once the filter has been full every fresh id of that ledger costs a read, for good. A claim has no new work. A flush has one more comparison for each id.

**Not bounded by this.** The intervals of ids without digests also take the domains that looked ordered only while their partition was open. A gateway decodes a whole message of intervals before it drops it.
