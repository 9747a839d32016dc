# An import's error named a conflict and hid the outage

**Found by** a model's reading of the code, and then shown against real processes.

**How it showed.** One row conflicted with an existing account, and a later one was refused, which stops the import. The error named only the conflict.

**Cause.** `AccountOpener` kept one failure of either kind.

**Fix.** It keeps one of each kind, and the error starts with the refusal or timeout.

**Test.** `AccountOpenerTest.errorNamesARefusalThatFollowsAConflict` failed before the fix.
