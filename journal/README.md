# Journal

Each entry records one design decision: the problem, the options with their numbers, and the wrong guesses. Its figures and class
names are those of the code at that time. The [manual](../README.md#manual) describes the present system, and
[performance](../docs/performance.md) has the current figures.

## Execution

| Entry | Subject |
|---|---|
| [calvin-family](calvin-family.md) | Which deterministic protocol to build on |
| [scheduling-rules](scheduling-rules.md) | Locks, bounds or deferred reads |
| [graph-layout](graph-layout.md) | The memory layout of the dependency graph |
| [worker-threads](worker-threads.md) | How a ledger node uses several cores |
| [node-thread](node-thread.md) | What a transfer costs on a ledger's node thread |
| [account-table](account-table.md) | The hash table of accounts |
| [stalled-ledgers](stalled-ledgers.md) | Containing a ledger that has no running copy |
| [waiting-operations](waiting-operations.md) | Repeats and updates that wait, and their memory |

## Sequencer

| Entry | Subject |
|---|---|
| [consensus-choice](consensus-choice.md) | A Raft library or our own core |
| [sequencer-restart-rule](sequencer-restart-rule.md) | Why a restarted sequencer distrusts its disk |
| [sequencer-log-layout](sequencer-log-layout.md) | Snapshots as log entries, in a log with gaps |
| [follower-commit](follower-commit.md) | Committing on followers before the leader |
| [sequencing-latency](sequencing-latency.md) | The floor of the sequencing stage, and when a slow leader gives way |
| [chunk-replication](chunk-replication.md) | Replicating chunks from the gateways |
| [batch-time](batch-time.md) | Batch time as the median of three clocks |
| [leader-failover](leader-failover.md) | Shortening a failover under load |
| [replicated-layout](replicated-layout.md) | Changing the layout of a running cluster |

## Relays

| Entry | Subject |
|---|---|
| [relay-sharding](relay-sharding.md) | Relays that each serve their own ledgers |
| [flat-evaluator](flat-evaluator.md) | The root's graph in flat arrays, and the separate gains of ranges, filtering and ticks |
| [relay-topology](relay-topology.md) | A mesh, a star or a tree; its leaves were replaced by relay-sharding |
| [relay-cost](relay-cost.md) | The root relay's time per transfer; its evaluator was replaced by relay-sharding |

## Storage and recovery

| Entry | Subject |
|---|---|
| [history-layout](history-layout.md) | The format of a replica's history |
| [history-archive](history-archive.md) | Uploading history, and when to delete it locally |
| [id-index](id-index.md) | Checking ids that never expire |
| [id-partitions](id-partitions.md) | Ids whose cost does not grow with age |
| [old-retries](old-retries.md) | Old retries, and cold checks during an outage of the archive |
| [id-shards](id-shards.md) | Ids and histories on other machines; a prototype that was not chosen |
| [checkpoints](checkpoints.md) | Full and incremental account checkpoints |
| [statements-and-scans](statements-and-scans.md) | Answering queries off the execution path |
| [replica-recovery](replica-recovery.md) | Recovery by replaying histories |
| [snapshots](snapshots.md) | Rebuilding a replica from its siblings' files |
| [backfill](backfill.md) | Keeping local copies of archived files through a snapshot |
| [s3-client](s3-client.md) | Refused conditional writes, and the client read against its documentation |
| [restore](restore.md) | Restoring a cluster from its archive |

## Gateways and clients

| Entry | Subject |
|---|---|
| [admission-control](admission-control.md) | Throughput and fairness under overload |
| [quiet-members](quiet-members.md) | The latency of one member beside the load of another |
| [gateway-ticks](gateway-ticks.md) | How long a gateway coalesces messages |
| [gateway-shares](gateway-shares.md) | Sharing connections, buffers and threads by principal |
| [many-connections](many-connections.md) | Thousands of connections and unbatched reads |
| [http-api](http-api.md) | HTTP as an adapter over the Java client |
| [token-lease](token-lease.md) | Revocation on an isolated gateway |
| [client-failover](client-failover.md) | Retries that keep their order |
| [gateway-selection](gateway-selection.md) | Leaving a slow gateway |
| [input-files](input-files.md) | Reading users' account and transfer files |

## Processes and machines

| Entry | Subject |
|---|---|
| [transport](transport.md) | The event loop, writes and TLS |
| [jvm-settings](jvm-settings.md) | Heap, collector and compiler options |
| [node-restarts](node-restarts.md) | Restarts and cold starts under load |
| [host-layout](host-layout.md) | Choosing a layout from a list of machines |
| [cluster-latency](cluster-latency.md) | Throughput and latency on real machines |
| [shared-disk](shared-disk.md) | Latency on one machine |

## Testing and measurement

| Entry | Subject |
|---|---|
| [simulation](simulation.md) | The simulator, its planted bugs and its findings |
| [fault-audit](fault-audit.md) | The recorded check of each promise on real processes |
| [verification](verification.md) | Verifying a benchmark in bounded memory |
| [workload-generator](workload-generator.md) | Keeping a workload's mix constant |
| [baseline](baseline.md) | The first version's figures |
| [tigerbeetle-comparison](tigerbeetle-comparison.md) | The comparison with TigerBeetle |
| [capacity-runs](capacity-runs.md) | Capacity on 24, 96 and 255 cores |
| [thousand-machines](thousand-machines.md) | 300 ledgers on 1,000 machines |
| [figures-1.0.0](figures-1.0.0.md) | The figures of the first release |
