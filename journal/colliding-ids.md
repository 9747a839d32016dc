# A member could stop a ledger with ids of one hash

**Found by** a model's independent test of limits. A token for one account committed 20,000 transfers whose ids had one 56-bit key,
waited for a checkpoint, and sent 40,000 more. Every cold check then compared 20,000 records, twice. The ledger stopped for everyone, also after a restart.

**Cause.** The hash was a chain of bijections, salted with half of the cluster id, which every certificate shows.

**Fix.** New files use SipHash-1-3. Replicas must build equal partitions, so the key is common to the cluster. It is derived from `admin_token_hash`,
the only secret that all nodes of an existing cluster already share. `restore` creates a new token, so it carries the old value in `hash_secret`.
The table of `DomainHistogram`, which had no salt, uses the same hash.

A run holds keys and no ids, so the files of version 2 cannot be hashed again without reading the whole history. Each layout therefore says which hash it has.
Those files may already hold a member's collisions, and three steps on them were quadratic:

| Step | Now |
|---|---|
| Comparing the records of one key | Read once for a batch of checks, indexed by the keyed hash, and cached |
| Reaching a key behind a cluster of near keys | A binary search over the overflow pages |
| The insertion sort of a merge | Radix passes over all bits, after 32 moves an entry |

**Rejected, by reasoning.** Keeping the public hash and bounding every worst case needs no new format. But a member could then grow one key's entries without limit,
and each batch of checks, merge and filter rebuild must hold them all. With the keyed hash, those sets cannot grow after the upgrade. A random key for each replica would have kept any partition from being confirmed.

**A mistake that the test caught.** The first version left the old runs out of the list that searches use.

**Measured.** On a local cluster of the previous release, such ids stopped a ledger with 32,771 undecided operations. After a restart of each replica on this build,
five consecutive probes committed within 6 s, 20,000 retries of the stored ids moved no money, and `verify` passed. This was one run.

**Cost.** Data format version 3. A node of the previous release [gets no snapshot](snapshot-for-the-previous-release.md) from an upgraded sibling. Each operation
costs two SipHash calls, one of them in the background. `docs/ids.md` lists the lasting effects on an upgraded ledger.

**Tests.** `SipHashTest`, `Version2IdsTest`, and `FormatVersionTest` for the released files.

## The memory of old collisions

The index of one key's records took 16 to 32 bytes an id outside the heap budget, and every waiting check kept it alive. It is now a hash table in a temporary file, of 40 bytes an id.
Searches and filter rebuilds process a key's entries page by page. The file is replaced when the names of its sets fill their budget, and unfinished checks then search again.
Packing the index in the heap was rejected, because it would still grow with the number of ids.

**Cost.** A check of such an id takes a few more small reads. Old runs are merged by comparing their heads, since sorting a key range would hold a whole cluster.

**Tests.** `manyCollidingIdsStayWithinTheMemoryBudget`, `mergeOfCollidingIdsHoldsFewEntries` and `findsEveryIdOfManySetsOfCollidingIds`.
