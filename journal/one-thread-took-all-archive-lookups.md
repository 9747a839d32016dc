# One thread took all waiting archive lookups

**Found by.** `OldRetryTest.retriesFromARemoteArchiveMeetTheAuditsDeadline`, which failed after a commit that had only changed the simulator's schedule.

**How it showed.** 1,500 retries need two archive calls of 20 ms in turn, and may take 155 ms. With the test's start shifted in steps of 7 ms, they took 45 to 203 ms, mostly in steps of 20 ms.

**Cause.** `ColdCheckPool` split the waiting lookups among the threads that were idle at that moment. In a schedule of 184 ms, 31 of the 32 threads were in a call when 683 records were queued.
The last one took all of them, and made nine calls in turn, while the others became idle.

**Fix.** The archive's lookups are sorted and split into 32 batches, however many threads are idle. Each thread that becomes idle takes the next batch. Operations and the local pools are split as before.

| Least number of batches | Median of 128 schedules | Slowest | Over 155 ms |
|---|---|---|---|
| The idle threads | 84 ms | 203 ms | 2 |
| 8 | 55 ms | 145 ms | 0 |
| 32 | 51 ms | 76 ms | 0 |

**Cost.** Smaller batches share fewer requests. With 5,500 retries at once, in three schedules each:

| Retries | Before | After | Archive calls before | After |
|---|---|---|---|---|
| In order | 440 to 630 ms | 360 to 440 ms | 1,062 to 1,300 | 1,208 to 1,647 |
| Shuffled | 1,140 to 1,550 ms | 460 to 645 ms | 2,773 to 2,963 | 2,756 to 3,392 |

All times are simulated, and no real store was measured. A lookup that is cancelled after its split is still executed.

**Test.** `ColdCheckPoolTest.lastIdleThreadTakesOnlyItsShareOfTheArchiveLookups`
