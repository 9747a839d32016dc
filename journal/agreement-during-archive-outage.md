# A test that no longer required agreement during an archive outage

**Found by.** A model's independent review of the tests' history.

**How it showed.** `OldRetryTest.siblingsTakeTheResultsOfTheReplicaThatAnsweredTheLookups` compared only the USD replicas' positions during
the outage. A replica with another state hash, or one that was not ready, would have passed that step.

**Cause.** `fd50e68` replaced `waitForAgreement()` when it added digests of deleted records. The digests were reverted, and the test was not.

**Fix and test.** The test calls `waitForAgreement()` again. It passes with no change to the product, so there is no cost.
