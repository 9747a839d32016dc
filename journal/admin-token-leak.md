# Revoked admin tokens never left the token table

**Found by** a model's independent test of the limits, on real processes.

**Symptom.** After 3,000 rotations of an admin token of the principal `admin`, the table had no room for tokens that should fit.

**Cause.** A leader creates the token of `admin_token_hash` whenever the table lacks it. The table does not know that hash, so it kept every revoked token that might have it.

**Fix.** The leader knows the hash, and marks each revocation of any other such token as evictable. The first token always stays. The table stores the mark as an unknown
principal number, which the previous release already treats as evictable, so its format is unchanged.

Keeping only the first token was considered and not built: a changed `admin_token_hash` belongs to a later token, which would become valid again.

**Cost.** One byte in a revocation's entry, which the previous release ignores. Admin tokens that an earlier release revoked stay. So do the names of principals, which the log refers to.

**Test.** `SequencerLimitsTest.rotationsOfAdminTokensKeepOnlyTheConfiguredOne`.

`TokenTableTest.principalsWithoutTokensDoNotGrowTheTable` and `adminTokensRevokedByAnEarlierReleaseDoNotGrowTheTable` show what stays, and are expected to fail.
