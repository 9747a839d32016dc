# A test of waiting retries in which none had to wait

**Found by.** A model's independent review of the tests' history.

**How it showed.** `ArchiveOutageTest.oldRetriesDuringAnOutageDoNotStopFreshTransfers` accepted any count of waiting operations below 1,000.
With its earlier lower bound of 256 it fails: the count is 0.

**Cause.** Since `8377b53` a gateway refuses the retries of archived ordered ids, so the test no longer reached the replicas. That commit
removed the bound instead of restoring the situation.

**Fix and test.** The test runs twice. With unordered ids, which are still sequenced, it requires 256 to 999 waiting operations. With the
ordered ids it requires exactly 0. Both require at least 256 unfinished retries. The product needed no change, so there is no cost.
