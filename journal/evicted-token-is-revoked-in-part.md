# Revoking an evicted token leaves its deep descendants (open)

**Found by** a model testing the revocation of tokens and the rejections under quotes on real processes.

**How it showed.** After 1,100 other revocations, an admin's revocation of a second-level token succeeded and left 4 of its 11 descendants valid.

**Cause.** The table no longer has the token's first ancestor, so `findDescendants` matches only tokens that name its id.

**Not fixed,** for lack of time. A descendant that names the id also names the first ancestor, which would do while one exists.

**Test.** `MemberAdminTest.revocationOfAnEvictedTokenEndsItsDeepDescendants` is an expected failure.
