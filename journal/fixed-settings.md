# Empty nodes and `restore` accepted settings that cannot change

**Found by** models' independent tests of the operator's tools and of restores.

**How it showed.** An emptied replica with a smaller `history_segment_bytes` uploaded segments that cut a restore short. After `restore --set`, another
`id_partition_positions` kept the cluster from starting, and another `hash_range_bits` made a replica rebuild in a loop.

**Cause.** The first two were compared only with a node's own files, and the third with nothing.

**Fix.** A greeting has all three, and nodes that differ refuse each other. `restore` refuses a change of any. A checkpoint stores `hash_range_bits`, as an empty range that format
version 2 ignores.

**Second fix.** That missed a restart of all three sequencers with the same wrong value: they archived it, and served an empty replica that had it too. The log now records the
values in its no-ops, and a sequencer with others handles no message and reports the setting. A leader records them only after a replica with data has reported over a compared link.
Recording them at the first election would make a mistake during the upgrade permanent.

**Cost.** About 8 bytes in a greeting and 17 in a checkpoint. A node with a wrong value is cut off, whatever its role. Nodes of link protocol version 2 are not compared.

**Tests.** `ArchivedConfigurationTest.emptyNodeWithAnotherFixedSettingIsRefused` and the two tests after it, `RestoreCommandTest.changeOfAFixedSettingIsRefused`, `OutcomeHashTest`.
