# Journal

Each entry records one design decision or [bug](#bugs): the problem, the options with their numbers, and the wrong guesses. Its figures and class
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

## Bugs

| Entry | Subject |
|---|---|
| [account-page-heap](account-page-heap.md) | One account page exhausted the heap of every replica |
| [added-ledger-heap](added-ledger-heap.md) | Added ledgers overcommitted the heap |
| [admin-token-leak](admin-token-leak.md) | Revoked admin tokens never left the token table |
| [agreement-during-archive-outage](agreement-during-archive-outage.md) | A test that no longer required agreement during an archive outage |
| [archived-configuration](archived-configuration.md) | The archive had the leader's stale addresses and private settings |
| [backfill-with-provisional-archive](backfill-with-provisional-archive.md) | A backfill trusted a provisional archive |
| [build-version](build-version.md) | The build called itself 1.0.0 |
| [chain-continued-across-a-gap](chain-continued-across-a-gap.md) | A relay continued a chain across a gap |
| [changed-archive-url](changed-archive-url.md) | `cluster start` created no directory in another archive |
| [changed-checks](changed-checks.md) | Review of the changed checks |
| [client-call-completion](client-call-completion.md) | Java calls threw, never completed or overran their timeout |
| [client-name-resolution](client-name-resolution.md) | A silent name server stopped the Java client |
| [client-stall-detection](client-stall-detection.md) | The Java client stayed on a gateway that could not serve it |
| [colliding-account-numbers](colliding-account-numbers.md) | Colliding account numbers stalled a node |
| [colliding-ids](colliding-ids.md) | A member could stop a ledger with ids of one hash |
| [command-failures](command-failures.md) | Commands that failed wrongly, or hid a failure |
| [contradictions-in-the-manual](contradictions-in-the-manual.md) | Statements of the manual that contradicted each other |
| [copy-of-a-diverged-replica](copy-of-a-diverged-replica.md) | A copy of a diverged replica outvoted the correct ones |
| [corrected-leader-clock](corrected-leader-clock.md) | A leader with a corrected clock followed a follower's drift |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes cost in speed |
| [damaged-archive-state](damaged-archive-state.md) | A damaged archive object counted as a missing one |
| [damaged-common-checkpoint](damaged-common-checkpoint.md) | One damaged common checkpoint ended the reads of its range |
| [deposed-leader-state](deposed-leader-state.md) | A deposed leader moved the backup back |
| [diverged-replica-answers](diverged-replica-answers.md) | A diverged replica answered wrongly until hashes were compared |
| [drifting-clock](drifting-clock.md) | One drifting clock moved batch time |
| [duplicate-behind-archive-search](duplicate-behind-archive-search.md) | A recent retry waited behind another operation's archive search |
| [duplicates-in-the-audit](duplicates-in-the-audit.md) | The audit accepted a false duplicate on a first submission |
| [duplicates-in-the-history-checker](duplicates-in-the-history-checker.md) | The history checker accepted false duplicates |
| [election-timeout-decay](election-timeout-decay.md) | The election timeout did not grow during slow elections |
| [emptied-archive-id-files](emptied-archive-id-files.md) | An emptied archive did not get its id files back |
| [empty-token-scope](empty-token-scope.md) | An empty scope created an unscoped token |
| [evicted-session-refusal](evicted-session-refusal.md) | A sequenced operation could be reported as refused |
| [failed-directory-fsync](failed-directory-fsync.md) | A failed fsync of a directory had the wrong exit code |
| [failed-read-as-missing-segment](failed-read-as-missing-segment.md) | A peer's failed read counted as a missing segment |
| [failed-reads-and-stats](failed-reads-and-stats.md) | A failed read stopped the node, and a failed stat meant "absent" |
| [fatal-error-with-blocked-output](fatal-error-with-blocked-output.md) | Blocked output kept a failed node running |
| [files-of-another-ledger](files-of-another-ledger.md) | A replica accepted another ledger's files |
| [final-retry-deadline](final-retry-deadline.md) | Retries from the archive can miss the audit's deadline (open) |
| [finished-move-state](finished-move-state.md) | A finished move left a wrong status and the source's files |
| [fixed-settings](fixed-settings.md) | Empty nodes and `restore` accepted settings that cannot change |
| [full-log-index](full-log-index.md) | A full log index stopped every ledger |
| [gateway-drain](gateway-drain.md) | SIGTERM cut off a gateway's responses |
| [heap-credit-on-an-idle-cluster](heap-credit-on-an-idle-cluster.md) | Heap credits made an idle cluster refuse part of a request |
| [history-of-another-log](history-of-another-log.md) | A replica appended the history of another log |
| [http-pipelining-memory](http-pipelining-memory.md) | Pipelined HTTP requests exhausted the heap |
| [http-refusal-memory](http-refusal-memory.md) | Invalid elements exhausted a gateway's heap |
| [hung-disk-blocks-queries](hung-disk-blocks-queries.md) | One hung disk stopped a gateway's queries |
| [id-filter-growth](id-filter-growth.md) | The memory check passed only with a local default (open) |
| [import-short-rows](import-short-rows.md) | An import accepted rows that had lost fields |
| [import-split-amount](import-split-amount.md) | An import opened 250 for `250,000` |
| [import-unclosed-quote](import-unclosed-quote.md) | An import dropped the rows after an unclosed quote |
| [interrupted-restore](interrupted-restore.md) | An interrupted restore could not be repeated, and some paths failed |
| [journal-without-its-outcomes](journal-without-its-outcomes.md) | A journal without its last outcomes passed as intact |
| [jumped-follower-clock](jumped-follower-clock.md) | The leader adopted a follower's clock jump |
| [large-snapshot-files](large-snapshot-files.md) | An id run above 5 GB stopped its replica |
| [leader-without-archive](leader-without-archive.md) | A leader without an archive stopped the backup unnoticed |
| [log-page-heap](log-page-heap.md) | Log pages exhausted a gateway's heap |
| [log-pages-on-a-small-heap](log-pages-on-a-small-heap.md) | A log page held one old repeat on a tiny heap |
| [log-repair-from-lagging-peer](log-repair-from-lagging-peer.md) | A log segment counted as repaired by a copy that ended before the damage |
| [log-repair-header](log-repair-header.md) | A repaired log segment had no header |
| [lookup-stale-principal](lookup-stale-principal.md) | A lookup denied a transfer that the client had seen |
| [loose-bounds](loose-bounds.md) | Checks that pass under every outcome waited for a lost ledger |
| [migration-beside-empty-log](migration-beside-empty-log.md) | An empty log made replicas delete their old history |
| [migration-disk-space](migration-disk-space.md) | The migration filled the disk |
| [migration-of-repeated-rejection](migration-of-repeated-rejection.md) | The migration from 1.0.0 refused a late retry of a rejected transfer |
| [misplaced-catalog-block](misplaced-catalog-block.md) | Another ledger's catalog block gave wrong statements and cut-offs |
| [misplaced-history-blocks](misplaced-history-blocks.md) | Another segment's summary or block made a statement omit transfers |
| [misplaced-id-page](misplaced-id-page.md) | A page of another id run made retries commit again |
| [move-to-unready-target](move-to-unready-target.md) | A move retired its source for a target that could not serve |
| [move-without-archive](move-without-archive.md) | A node without an archive accepted a partial snapshot |
| [moved-ledger-heap](moved-ledger-heap.md) | A move exhausted its target's heap |
| [open-leads](open-leads.md) | Open leads |
| [outcome-conflict-rebuild-loop](outcome-conflict-rebuild-loop.md) | One wrong outcome made the correct replicas rebuild forever |
| [overtaken-token-table](overtaken-token-table.md) | A valid token was reported as revoked |
| [own-pause-as-silence](own-pause-as-silence.md) | A paused gateway reported healthy ledgers as lost |
| [past-time-with-a-lost-ledger](past-time-with-a-lost-ledger.md) | A read at a past time needs every ledger |
| [pipelined-connection-reset](pipelined-connection-reset.md) | Closing a pipelined HTTP connection destroyed its last response |
| [provisional-archive-deletion](provisional-archive-deletion.md) | Deleting a provisional archive lost history |
| [provisional-archive-hid-outage](provisional-archive-hid-outage.md) | A provisional archive hid an outage |
| [query-queues](query-queues.md) | Lookups and totals were neither shared nor bounded |
| [ready-without-needed-segment](ready-without-needed-segment.md) | A restarted sequencer was ready without a needed segment |
| [rebuild-without-a-source](rebuild-without-a-source.md) | Every replica discarded its state at once |
| [rehearsal-in-the-production-store](rehearsal-in-the-production-store.md) | A rehearsal made the real restore ambiguous |
| [repeated-opening-on-a-full-ledger](repeated-opening-on-a-full-ledger.md) | A repeated opening was forbidden on a full ledger |
| [replaced-addresses](replaced-addresses.md) | Running and restarted nodes disagreed on relay routes |
| [replaced-gateway-token-checks](replaced-gateway-token-checks.md) | Nodes checked tokens only with removed gateways |
| [restore-after-ledger-add](restore-after-ledger-add.md) | No ledger could be restored just after `ledger add` |
| [restore-at-an-old-position](restore-at-an-old-position.md) | A restore succeeded at an old position |
| [restore-copies-damage](restore-copies-damage.md) | `restore` copied damaged objects |
| [restored-cluster-without-backup](restored-cluster-without-backup.md) | A restored cluster had no backup |
| [revoked-chunk-identity](revoked-chunk-identity.md) | A refused chunk could replace the chunk that was resent for it |
| [revoked-token-status](revoked-token-status.md) | A revoked token read status and state hashes |
| [rolled-back-cluster](rolled-back-cluster.md) | A rolled-back cluster paid twice while its archive was unreachable |
| [rolled-back-revocation](rolled-back-revocation.md) | A rollback of all disks undid an archived revocation |
| [s3-credential-failure](s3-credential-failure.md) | A failure of the S3 credentials stopped every replica |
| [s3-prefix-policy](s3-prefix-policy.md) | Credentials for one prefix could not finish a restore |
| [scoped-export](scoped-export.md) | An export failed with a token whose scope omits a ledger |
| [scoped-import](scoped-import.md) | A row outside the scope left an import partly applied |
| [sequencer-memory-limits](sequencer-memory-limits.md) | Three structures of the sequencers had no effective limit |
| [simulated-membership-turn](simulated-membership-turn.md) | The simulator never released held messages |
| [slow-leader-detection](slow-leader-detection.md) | Noise could hide a moderately slow leader |
| [slow-link-pages](slow-link-pages.md) | `log export` never finished a page on a slow link |
| [slow-name-server](slow-name-server.md) | A slow name server kept the relays unsubscribed |
| [slow-uplink](slow-uplink.md) | A large submission never arrived over a slow uplink |
| [snapshot-descriptors](snapshot-descriptors.md) | A snapshot opened every file at once |
| [snapshot-for-the-previous-release](snapshot-for-the-previous-release.md) | In a rolling upgrade, a snapshot stopped a node of the previous release |
| [snapshots-after-a-lost-ledger](snapshots-after-a-lost-ledger.md) | Healthy ledgers deleted the snapshots that a restore needed |
| [snapshots-of-damaged-files](snapshots-of-damaged-files.md) | Snapshots passed on cut, missing and stale files |
| [stale-id-summary](stale-id-summary.md) | A stale id summary made retries pay twice |
| [stale-ledger-list](stale-ledger-list.md) | An added ledger was reported as unknown |
| [stale-log-segment](stale-log-segment.md) | A stale log segment published entries that never committed |
| [stopped-deletions](stopped-deletions.md) | A replica stopped deleting archived files |
| [submit-overtaken-lines](submit-overtaken-lines.md) | `submit` let later lines overtake one that had timed out |
| [summaries-fill-the-disk](summaries-fill-the-disk.md) | Statements filled the disks with summaries |
| [systemd-unit](systemd-unit.md) | The systemd unit made the archive read-only |
| [uncommitted-layout](uncommitted-layout.md) | An edited cluster.toml could make every replica delete its data |
| [unmounted-archive](unmounted-archive.md) | An unmounted archive counted as an empty one |
| [unnoticed-archive-outage](unnoticed-archive-outage.md) | A ledger without sealed unordered ids never noticed an archive outage |
| [unreachable-old-archive](unreachable-old-archive.md) | A restored cluster needed the old archive to start and to make a backup |
| [unread-reply-memory](unread-reply-memory.md) | Unread small replies exhausted a gateway's memory |
| [unreadable-log-sector](unreadable-log-sector.md) | An unreadable sector stopped a sequencer at every start |
| [unsynced-generation-marker](unsynced-generation-marker.md) | A crash and a later power loss made a replica rebuild |
| [upgraded-local-archive](upgraded-local-archive.md) | A local cluster of 1.0.0 admitted nothing after its upgrade |
| [upload-timeout](upload-timeout.md) | An upload's timeout closed a segment |
| [verify-passed-a-diverged-replica](verify-passed-a-diverged-replica.md) | Under load, verify passed a diverged replica |
| [wait-probes-on-independent-accounts](wait-probes-on-independent-accounts.md) | Wait probes refused funded, independent transfers |
| [waiting-balance-reads](waiting-balance-reads.md) | Waiting balance reads exhausted the heap |
| [waiting-legs-multiplied](waiting-legs-multiplied.md) | Checkpoints multiplied the heap of waiting transfers |
| [waiting-retries-lower-bound](waiting-retries-lower-bound.md) | A test of waiting retries in which none had to wait |
| [waiting-work-admission](waiting-work-admission.md) | A lost ledger halted a third one |
| [warnings-without-an-alert](warnings-without-an-alert.md) | Warnings about the backup had no alert |
