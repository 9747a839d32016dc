# Replicas on different relays hid their majority

**Found by** a model's independent test of the core.

**How it showed.** With leaf relays and different values of `relay_direct_nodes`, one dead replica made its ledger `ledger_unavailable`
although two were ready. In the simulator, default settings do the same if one machine's `cluster.toml` has stale hosts in every
zone. So does a node that cannot reach its leaves.

**Cause.** Each node computes routes from its own file, and a relay counts only the replicas that are attached to it.

**Fix.** A leaf that has heard fewer than two of a ledger's voters for 0.6 s says so in its status. The replica then attaches to the
zone's root too, which ends every route, until 1.2 s after the last such status. A section kind of its own was rejected, because
earlier builds stop on an unknown kind. Merging the counts in the gateway would have left the hash comparison split.

**Cost and limits.** The ledger is refused until the replicas meet. A root also slices for a ledger that has lost two replicas. While
a replica is on both relays, its zone's vote can include another zone's reads. A node of an earlier release ignores the status.

A model's independent test of the fix found that a replica with a full disk still counted, and so hid the majority again. For a replica that serves, only those that serve now count.

**Tests.** The four in `SplitRoutesTest`.
