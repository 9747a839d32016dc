# A ledger inserted in `cluster.toml` stopped the cluster for good

**Found by** a model testing changes of the layout on real processes.

**How it showed.** With CHF inserted before EUR in every file, the leader created EUR a second time, at index 2. Afterwards no list of ledgers let all nodes start.

**Cause.** [The first layout was not stored](edited-first-layout-swapped-ledgers.md), and a leader created every index of its file that the log lacked.

**Fix.** The stored layout takes precedence. Without one, a leader at layout version 0 creates ledgers only in a log that has none, and a sequencer whose file has another count exits with code 78 before it changes anything.

**Tests.** `EditedLayoutTest.storedFirstLayoutOverridesTheLedgersOfTheFile` and `editWithoutAStoredLayoutCanBeUndone`.
