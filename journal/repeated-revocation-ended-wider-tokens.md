# A repeated revocation ended wider tokens

**Found by** a model testing the revocation of tokens and the rejections under quotes on real processes.

**How it showed.** Two revocations of a narrow token ended an unrelated wide token that had been rotated 9 times, in 5 of 5 trials.

**Cause.** A revoked token has no scope, so the second command ended every token that `Ancestors.mayContain` matched.

**Fix.** A token that is revoked with its descendants drops its own ancestors, so a repeat matches only tokens that name it. If a rotation came first, the caller's limits apply. Matching only named ancestors for every revoked token would let a thief escape by 8 rotations.

**Tests.** `MemberAdminTest`: `repeatedRevocationEndsNoWiderToken` and `revocationThatFollowsAConcurrentRotationEndsNoWiderToken`.
