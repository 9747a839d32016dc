# One principal's random ids made another's checks cold (partly open)

**Found by** a model's comparison of [the manual's statements](contradictions-in-the-manual.md).

**How it showed.** In a unit test, a principal with 2,000 random ids needed cold checks once another had filled the filter.

**Cause.** An eviction moved every principal's unordered ids to the cold runs, whose intervals then covered all random ids.

**Fix.** Hot runs keep each entry's domain tag. An eviction leaves the smallest domains in the filter, up to a quarter of the hot ids, and the manifest records which tags were ever evicted.
Only those are searched in the cold runs. Hot runs of earlier releases have no tags, so their eviction still takes every domain that exists then.

**Rejected, by reasoning.** Separating the small domains when a partition is sealed needs no tags in hot runs. But every domain is small at first, so the early ids of large ones would fill the share.

**Cost.** Two bytes on disk for each hot id. An eviction that retains a domain reads the hot runs twice more, on a thread of its own, and evictions are up to a third more frequent. We did not time them.

**Tests.** In `IdIndexTest`, `onePrincipalsIdsCostAnotherNoColdChecks` and `findsRetainedAndEvictedIdsThroughPowerLosses`.

## Why it stays open

A principal above that share is still evicted sooner because of another's ids, and all share the false positives. `onePrincipalsIdsCostALargeOneNoColdChecks` is expected to fail.
Proving a random id absent takes memory for each earlier one, so two principals that each fit the budget alone cannot both fit it together. Only a fixed quota for each
would make them independent. Their number has no limit, and a quota would make a lone principal's checks cold while memory is free. Answers are exact either way.
