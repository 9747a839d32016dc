# Nodes on different stores stopped the backup unnoticed

**Found by** a model's independent test of the operator's tools.

**How it showed.** The objects were copied and `archive_url` changed, but only the ledger nodes restarted. 80 s after position 3003 was acknowledged, `status` printed `no problems`, and neither store restored past 1003.

**Cause.** The copy has the same log id, so the ledger nodes may write to it. Each role measured only its own objects in its own store, while a restore needs all of them in one.

**Fix.** `LeaderStoreCheck` reads `cluster/state`, which only the leader writes, on each ledger node, standby and sequencer. If four reads, 15 s apart, lack a committed position, the node reports a problem.
The finder's script now ends with that problem. The backup still stops until the operator finishes the change, since no node can know which store is intended.

**Rejected, not built.** Comparing URLs: one store has several spellings, and one path can be a different volume on each machine. An id in the store: a copy has it too.
The newest state of any sequencer: a follower keeps that current in a store that lacks some ledgers.

**Cost.** At most one read in 15 s on each of those nodes, and none while the log is idle. A leader that cannot upload for a minute is now also reported by the other nodes, even if a follower keeps the backup current.

**Tests.** `ArchiveUrlChangeTest.ledgerNodesReportAStoreThatTheLeaderDoesNotUse`. `twoUrlsOfOneStoreCauseNoProblem` guards against a false alarm.
