# A snapshot passes on a wrong id digest

**Found by** a model reading the code. It is open, and has not been seen on real processes.

**Cause.** A replica derives each [digest](claim-digests.md) twice, but on one machine. If a persistent defect there gives the same wrong outcome twice, a sibling that copies its snapshot has that digest too, and the two agree on the answer to an old retry.

| Option | Verdict |
|---|---|
| The receiver drops the digests and derives them again | Correct, but every rebuild would read the whole archived history, and its old retries would need the archive meanwhile. |
| The receiver compares a sample with the archive | It finds a systematic defect, but no single wrong digest. |
| Replicas compare a running sum of the digests' hashes, as they do for accounts | Probably the right fix. Replicas derive to different positions, so it needs common boundaries and a certified value in the checkpoint. |

None was built.

**Test.** `ClaimDigestsTest.copyDoesNotInheritAWrongDigest` is an expected failure.
