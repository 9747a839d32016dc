# Revoked admin tokens never left the token table

**Found by** a model's independent test of the limits, on real processes.

**Symptom.** After 3,000 rotations of an admin token of the principal `admin`, the table had no room for tokens that should fit.

**Cause.** A leader creates the token of `admin_token_hash` whenever the table lacks it. The table does not know that hash, so it kept every revoked token that might have it.

**Fix.** The leader knows the hash, and marks each revocation of any other such token as evictable. The first token always stays. The table stores the mark as an unknown
principal number, which the previous release already treats as evictable, so its format is unchanged.

A new leader marks the admin tokens that an earlier release revoked, all in one entry. One entry for each was not built: each rebuilds the table, which has up to 23,000 tokens.

Keeping only the first token was considered and not built: a changed `admin_token_hash` belongs to a later token, which would become valid again.

**Cost.** One byte in a revocation's entry, which the previous release ignores.

**Test.** `SequencerLimitsTest.rotationsOfAdminTokensKeepOnlyTheConfiguredOne`.

`TokenTableTest.adminTokensRevokedByAnEarlierReleaseDoNotGrowTheTable` covers earlier releases.

## Why it stays open

The names of principals stay. Ids never expire and belong to a principal's number, so a name that returns must get its old number, or its retries would pay twice.
That needs one entry for each name ever used. Moving the entries to the archive would make token creation and log reads depend on it, and it is optional.
`TokenTableTest.principalsWithoutTokensDoNotGrowTheTable` is expected to fail.
