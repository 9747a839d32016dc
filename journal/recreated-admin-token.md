# An earlier `admin_token_hash` recreated a revoked token

**Found by** a model's reading of [the eviction of revoked admin tokens](admin-token-leak.md).

**How it showed.** In a simulation, `admin_token_hash` was changed twice, and the second value's token was revoked and evicted. A leader that had that value again, as from a stale `cluster.toml`, made the token valid.

**Cause.** A leader created the token whenever the table lacked it.

**Fix.** The log's no-ops list every configured hash that has had a token, and a leader creates none of them again. A mark in the table was rejected: the previous release must read the snapshots during the upgrade.
Keeping every revoked admin token would bring the leak back.

**Second fix.** The list started empty after an upgrade or a restore, so a hash from before then was still created again. The first list now has every admin token of the principal `admin`,
since the previous release evicted none of them. The archived state has the list, and `restore` passes it on. No-ops have it also before the fixed settings are recorded.

**Cost.** 65 bytes in each no-op and archived state for each value that the setting has had, and for each such token at the upgrade. The previous release ignores them.

**Tests.** Those in `SequencerLimitsTest` whose names end in `DoesNotRecreateItsEvictedToken`.
