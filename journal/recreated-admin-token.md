# An earlier `admin_token_hash` recreated a revoked token

**Found by** a model's reading of [the eviction of revoked admin tokens](admin-token-leak.md).

**How it showed.** In a simulation, `admin_token_hash` was changed twice, and the second value's token was revoked and evicted. A leader that had that value again, as from a stale `cluster.toml`, made the token valid.

**Cause.** A leader created the token whenever the table lacked it.

**Fix.** The log's no-ops list every configured hash that has had a token, and a leader creates none of them again. A mark in the table was rejected: the previous release must read the snapshots during the upgrade.
Keeping every revoked admin token would bring the leak back.

**Limits.** The list starts with this release, and again after a restore, whose `cluster.toml` has a new hash. Setting a hash from before then creates a token as for any new hash, unless the table still has its revocation.

**Cost.** 65 bytes in each no-op for each value that the setting has had. Earlier releases ignore them.

**Test.** `SequencerLimitsTest.earlierAdminTokenHashDoesNotRecreateItsEvictedToken`.
