# A member's refused import opens accounts

**Found by** a model following the runbooks.

**Symptom.** A `member_admin` token imported a file in which one row had an opening balance. The command failed with `forbidden`, and the other rows were open.

**Cause.** `AccountFile` checks the token's scope before it opens an account, but not its role, which `HexmoorClient` does not expose.

**Open.** No fix was tried.

**Test.** `ClientCommandsTest.importWithARowThatTheRoleForbidsOpensNoAccount` is an expected failure. `importAndExportFollowTheTokensScope` is its control.
