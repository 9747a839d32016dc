# `restore` promised a fence that an earlier release does not keep

**Found by** a model testing the restore.

**How it showed.** A fenced cluster of format 2 committed about 30 transfers after its leader had stopped.

**Cause.** A new leader of that release reads the archive only a second after its election. The release cannot be changed.

**Fix.** `restore` refuses a source of format 2 or 3 that has traffic, or a gateway on this machine's loopback address. For any other it warns that all nodes must be stopped, and promises nothing.
The script that showed the bug takes over a running cluster, so its setup now ends at that refusal.

**Limit.** An idle gateway on another machine is not detected.

**Tests.** In `MigrationCommandsTest`, `earlierReleaseWithARunningGatewayIsNeverFenced` and `takeOverFencesTheEarlierReleaseAndItsUpgrade`.
