# A restore during the upgrade could miss a revocation

**Found by** a model's reading of `ArchivedState`, and then shown in a simulation.

**How it showed.** A leader of format version 2 writes only `cluster/state`. If `cluster/states/` had an older state with the same position, readers took that one, with its older tokens.

**Cause.** The two were compared by position alone, and a token change has none.

**Fix.** Equal positions are ordered by the versions of the token table and the layout. It has no cost.

**Test.** `ArchiveOwnershipTest.laterTokensAtTheSamePositionAreReadFromTheLeadersCopy`.
