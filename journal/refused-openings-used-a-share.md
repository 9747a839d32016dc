# Refused openings used up a member's share

**Found by** a model testing the capacity limits.

**Symptom.** After openings that were refused during pauses of the sequencers, a member with one account got `forbidden`: "the principal has its share".

**Cause.** An opening counts from its admission, and only an outcome refunded it.

**Fix.** `AdmissionControl.abandonOperation` refunds every opening that cannot have been sequenced, also after a revocation. One that times out stays counted, because it may have committed. Counts that were saved earlier stay.

**Test.** `AdmissionControlTest.refusedOpeningsUseNoShareOfTheQuota` fails without the fix.
