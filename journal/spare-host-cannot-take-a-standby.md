# A replacement machine cannot take a standby beside a ledger node

**Found by** a model following the runbooks.

**Symptom.** In the layout of `init` for three machines, a new machine with a spare for each node replaced all but the standby. `status` asked for another spare.

**Cause.** `TargetSelector.isIndependent` forbids two copies of a ledger on one host, which `init` itself plans. The warning does not say that another host is needed. Loopback nodes skip the rule.

**Open.** No fix was tried.

**Test.** `RepairPlannerTest.sparesOnOneHostReplaceALedgerNodeAndAStandbyOfOneHost` is an expected failure. Its control has two hosts.
