# Lost segments keep the verification of old id runs from ending

**Found by** a model's reading of the verification, and shown in the simulator with every archived segment of the version 2 fixture removed.

**How it showed.** After 300 s, `status` still reported the comparison. Until it ends, a replica is not ready and cannot prove a random id fresh.

**Cause.** The verification reads the record of every id in the runs, and retries one that is unavailable.

**Test.** `IdVerificationTest.verificationEndsAlthoughArchivedSegmentsAreLost` is expected to fail. The verification ends once the objects are back in the archive.

## Why it stays open

No fix was tried. Skipping the lost records would accept a [misplaced page](misplaced-id-page.md) whose entries all refer to them, and a retry could then pay twice.
Accepting only pages that have some verified entry might narrow that case.
