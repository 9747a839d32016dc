# A restore ended before a new principal's operation

**Found by** a model testing the restore.

**How it showed.** A principal was created, and paid, between the last manifest and the moment at which the leader read its fence. `restore --take-over` ended before that operation, although everything was uploaded.
An added ledger had the same effect. A revocation in that time made the restore revoke every token, or, with no operation after it, was lost.

**Cause.** The fence takes the next manifest's number, and only manifests had the tokens and the layout.

**Fix.** The acknowledgement has a `FinalState`, which `Backup.readHead` merges into the fence. It counts only if the acknowledging log's last manifest, or that one's parent, is the fence's parent, because sequencers on old disks acknowledge too.

**A second cause.** A fenced leader stopped telling the replicas their roots, without which they upload nothing. A new replica asks within a second, and a restarted one again. The leader now keeps answering.

**Rejected, not built.** A manifest after the fence: every reader takes the fence for the head.

**Limits.** It needs cluster version 5. A leader that was elected after the fence [announced no roots](restart-after-a-fence.md), which was fixed later.

**Tests.** In `FencedLogTest`, `lastTransferOfANewPrincipalIsRestored`, `ledgerAddedAfterTheLastManifestIsRestored`, `revocationAfterTheLastManifestEndsOnlyThatToken` and `finalStateOfALogWithoutTheLastManifestIsIgnored`; `RestoreCommandTest.principalOfTheAcknowledgementIsRestored`.
