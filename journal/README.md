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
| [account-partitions](account-partitions.md) | Adding one ledger's legs on all workers |
| [engine-hot-path](engine-hot-path.md) | What bounds one ledger's rate, and why its accounts stay on one thread |
| [account-table](account-table.md) | The hash table of accounts |
| [stalled-ledgers](stalled-ledgers.md) | Containing a ledger that has no running copy |
| [waiting-operations](waiting-operations.md) | Repeats and updates that wait, and their memory |
| [waiting-work-overflow](waiting-work-overflow.md) | Evicting waiting operations to disk, and the steps that remain |
| [checkpoints-with-evicted-operations](checkpoints-with-evicted-operations.md) | Checkpoints while operations are evicted |
| [retries-outside-the-graph](retries-outside-the-graph.md) | Retries outside the dependency graph |
| [strict-probes-deleted](strict-probes-deleted.md) | Strict probes are deleted |

## Sequencer

| Entry | Subject |
|---|---|
| [consensus-choice](consensus-choice.md) | A Raft library or our own core |
| [sequencer-restart-rule](sequencer-restart-rule.md) | Why a restarted sequencer distrusts its disk |
| [five-sequencers](five-sequencers.md) | The restart rule for five, changes of the voters, and what five cost |
| [leader-handover](leader-handover.md) | When a leader gives its role to another voter |
| [sequencer-log-layout](sequencer-log-layout.md) | Snapshots as log entries, in a log with gaps |
| [follower-commit](follower-commit.md) | Committing on followers before the leader |
| [sequencing-latency](sequencing-latency.md) | The floor of the sequencing stage, and when a slow leader gives way |
| [batch-cost](batch-cost.md) | The messages and wakeups of a batch, and what bounds their rate |
| [chunk-stamps](chunk-stamps.md) | Confirming batch time without a round trip |
| [regions](regions.md) | Latency, elections and clients across three regions |
| [chunk-replication](chunk-replication.md) | Replicating chunks from the gateways |
| [batch-time](batch-time.md) | Batch time as the median of three clocks |
| [leader-failover](leader-failover.md) | Shortening a failover under load |
| [automatic-repair](automatic-repair.md) | Spares, sites and the repair controller |
| [replicated-layout](replicated-layout.md) | Changing the layout of a running cluster |
| [batch-interval](batch-interval.md) | The batch interval follows the commit |

## Relays

| Entry | Subject |
|---|---|
| [relay-sharding](relay-sharding.md) | Relays that each serve their own ledgers |
| [flat-evaluator](flat-evaluator.md) | The root's graph in flat arrays, and the separate gains of ranges, filtering and ticks |
| [relay-topology](relay-topology.md) | A mesh, a star or a tree; its leaves were replaced by relay-sharding |
| [relay-cost](relay-cost.md) | The root relay's time per transfer; its evaluator was replaced by relay-sharding |
| [relay-rounds](relay-rounds.md) | Batches as a relay's clock |
| [slowest-participant](slowest-participant.md) | Hiding slow copies and slow sequencers |

## Storage and recovery

| Entry | Subject |
|---|---|
| [history-layout](history-layout.md) | The format of a replica's history |
| [ledger-trees](ledger-trees.md) | How two zones agree on a ledger's archived objects |
| [garbage-after-a-lost-tree](garbage-after-a-lost-tree.md) | Why the keys after a lost tree have an incarnation |
| [history-archive](history-archive.md) | Uploading history, and when to delete it locally |
| [id-index](id-index.md) | Checking ids that never expire |
| [id-partitions](id-partitions.md) | Ids whose cost does not grow with age |
| [claim-digests](claim-digests.md) | Deciding a reused random id without the archive |
| [ids-outside-the-graph](ids-outside-the-graph.md) | Keeping fresh ids out of the graph, and retries out of their way |
| [retry-floods](retry-floods.md) | Refusing retries before payments, and where an aged cluster's CPU time goes |
| [old-retries](old-retries.md) | Old retries, and cold checks during an outage of the archive |
| [id-shards](id-shards.md) | Ids and histories on other machines; a prototype that was not chosen |
| [checkpoints](checkpoints.md) | Full and incremental account checkpoints |
| [large-ledgers](large-ledgers.md) | Checkpoints, statements and the account quota for a billion accounts |
| [storage-cost](storage-cost.md) | The CPU of the storage threads |
| [statements-and-scans](statements-and-scans.md) | Answering queries off the execution path |
| [replica-recovery](replica-recovery.md) | Recovery by replaying histories |
| [snapshots](snapshots.md) | Rebuilding a replica from its siblings' files |
| [backfill](backfill.md) | Keeping local copies of archived files through a snapshot |
| [s3-client](s3-client.md) | Refused conditional writes, and the client read against its documentation |
| [restore](restore.md) | Restoring a cluster from its archive |
| [disk-writes](disk-writes.md) | The closed loop on one disk |
| [repair-feedback](repair-feedback.md) | A lagging copy's repair slowed the others |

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
| [token-table-size](token-table-size.md) | A token table for 15,000 members |
| [opening-shares](opening-shares.md) | A member's share of the account quota survives a restart |
| [client-failover](client-failover.md) | Retries that keep their order |
| [gateway-selection](gateway-selection.md) | Leaving a slow gateway |
| [python-client](python-client.md) | The Python client's protocol and retry rule |
| [input-files](input-files.md) | Reading users' account and transfer files |

## Processes and machines

| Entry | Subject |
|---|---|
| [transport](transport.md) | The event loop, writes and TLS |
| [jvm-settings](jvm-settings.md) | Heap, collector and compiler options |
| [node-restarts](node-restarts.md) | Restarts and cold starts under load |
| [proxies](proxies.md) | Restarting gateways behind nginx and HAProxy |
| [key-rotation](key-rotation.md) | Rotating keys, and upgrading, without a stop |
| [host-layout](host-layout.md) | Choosing a layout from a list of machines |
| [cluster-latency](cluster-latency.md) | Throughput and latency on real machines |
| [shared-disk](shared-disk.md) | Latency on one machine |
| [cold-start-on-two-cores](cold-start-on-two-cores.md) | Cold starts on two cores |
| [full-size-time](full-size-time.md) | Where the time goes on 120 machines |
| [threads-on-two-cores](threads-on-two-cores.md) | One thread on a machine with two cores |

## Testing and measurement

| Entry | Subject |
|---|---|
| [simulation](simulation.md) | The simulator, its planted bugs and its findings |
| [fault-audit](fault-audit.md) | The recorded check of each promise on real processes |
| [final-audit](final-audit.md) | The promises of release 3.0.0, what checks each, and the audit's runs |
| [release-compatibility](release-compatibility.md) | Upgrades from each release on real processes, and the fixture of format version 4 |
| [verification](verification.md) | Verifying a benchmark in bounded memory |
| [workload-generator](workload-generator.md) | Keeping a workload's mix constant |
| [baseline](baseline.md) | The first version's figures |
| [tigerbeetle-comparison](tigerbeetle-comparison.md) | The comparison with TigerBeetle |
| [capacity-runs](capacity-runs.md) | Capacity on 24, 96 and 255 cores |
| [national-scale](national-scale.md) | Power loss, three regions and capacity on many machines |
| [thousand-machines](thousand-machines.md) | 300 ledgers on 1,000 machines |
| [figures-1.0.0](figures-1.0.0.md) | The figures of the first release |
| [figures-2.0.0](figures-2.0.0.md) | The figures before release 3.0.0 |
| [paused-leader-gap](paused-leader-gap.md) | A paused leader's gap of 264 ms |

## Safety invariants and structure

| Entry | Subject |
|---|---|
| [attacking-the-invariants](attacking-the-invariants.md) | Faults aimed at the two computations, checked input and certified state |
| [certified-checkpoints](certified-checkpoints.md) | Certified checkpoints |
| [committed-manifests](committed-manifests.md) | The log is the archive's catalog |
| [conflict-advice-paid-twice](conflict-advice-paid-twice.md) | The advice after `id_conflict` could cause a second payment |
| [wide-transfers](wide-transfers.md) | 1,024 legs with 128-bit read sets, and overrides |
| [events](events.md) | Feeds, cursors and the cost of a page |
| [history-marks](history-marks.md) | Reporting a rollback of every disk to clients |
| [input-hash](input-hash.md) | A running input hash for each ledger |
| [lost-log-majority](lost-log-majority.md) | A log whose majority has lost its disks |
| [one-format](one-format.md) | One format, and a migration that replays |
| [operation-definitions](operation-definitions.md) | One class for each kind of operation |
| [restore-from-manifests](restore-from-manifests.md) | Restore from manifests |
| [restore-recomputes](restore-recomputes.md) | A restore computes unpublished records again; an isolated source |
| [token-expiry](token-expiry.md) | A token's expiry becomes a revocation |
| [approvals](approvals.md) | The approval key, and retries after an approval has ended |
| [holds](holds.md) | Checks with held funds, the key of a resolution, and expiry |
| [room-in-the-formats](room-in-the-formats.md) | Wider outcomes, approvers, and one account record |
| [simulated-recovery-procedures](simulated-recovery-procedures.md) | Store changes, rollbacks and restores in the simulator |
| [two-computations-for-outcomes](two-computations-for-outcomes.md) | Two computations for every outcome |
| [two-computations-for-reads](two-computations-for-reads.md) | Two computations for reads |
| [typed-settings](typed-settings.md) | Typed settings |
| [message-schemas](message-schemas.md) | One table of messages, one client for replicas, and one fair queue |
| [last-copy](last-copy.md) | A second computation for a ledger's last copy |
| [simulated-divergence](simulated-divergence.md) | Divergence in the simulator |
| [limits-of-lost-ledgers-and-clocks](limits-of-lost-ledgers-and-clocks.md) | Proofs for transfers that wait for a lost ledger, and for a wrong majority of clocks |
| [reviewed-tests](reviewed-tests.md) | Review of the replaced tests, and tests that depended on their seed |

## Bugs

### Migration and upgrades

| Entry | Subject |
|---|---|
| [account-limit-stopped-upgrades](account-limit-stopped-upgrades.md) | A node's account limit stopped a cluster that version 1.0.0 serves |
| [lost-original-of-a-version-2-duplicate](lost-original-of-a-version-2-duplicate.md) | A restored ledger waited forever for the lost original of a duplicate |
| [migration-beside-empty-log](migration-beside-empty-log.md) | An empty log made replicas delete their old history |
| [migration-disk-space](migration-disk-space.md) | The migration filled the disk |
| [migration-of-repeated-rejection](migration-of-repeated-rejection.md) | The migration from 1.0.0 refused a late retry of a rejected transfer |
| [snapshot-for-the-previous-release](snapshot-for-the-previous-release.md) | In a rolling upgrade, a snapshot stopped a node of the previous release |
| [unverified-migration](unverified-migration.md) | The migration executed any valid records of format version 1 |
| [upgraded-local-archive](upgraded-local-archive.md) | A local cluster of 1.0.0 admitted nothing after its upgrade |
| [upgraded-log-without-a-branch](upgraded-log-without-a-branch.md) | After a rolling upgrade the log had no branch, so its abandoned store passed |
| [version-2-history-metadata](version-2-history-metadata.md) | Another ledger's base or catalog of format version 2 passed at a common boundary |

### Files that users hand in

| Entry | Subject |
|---|---|
| [import-error-hid-the-outage](import-error-hid-the-outage.md) | An import's error named a conflict and hid the outage |
| [import-first-conflict](import-first-conflict.md) | A large import did not report its first conflict |
| [import-short-rows](import-short-rows.md) | An import accepted rows that had lost fields |
| [import-split-amount](import-split-amount.md) | An import opened 250 for `250,000` |
| [import-title-date](import-title-date.md) | A title with a date was refused as an account row |
| [import-unclosed-quote](import-unclosed-quote.md) | An import dropped the rows after an unclosed quote |
| [scoped-export](scoped-export.md) | An export failed with a token whose scope omits a ledger |
| [scoped-import](scoped-import.md) | A row outside the scope left an import partly applied |
| [submit-overtaken-lines](submit-overtaken-lines.md) | `submit` let later lines overtake one that had timed out |
| [utf-16-unpaired-surrogate](utf-16-unpaired-surrogate.md) | `submit` joins two UTF-16 lines after half a surrogate pair |

### Clocks and batch time

| Entry | Subject |
|---|---|
| [clock-rounds](clock-rounds.md) | Batch time followed the leader's monotonic clock between probes |
| [clock-source-jump](clock-source-jump.md) | A jump of the leader's clock source moved batch time |
| [clock-witnesses](clock-witnesses.md) | Two wrong clocks, or one with a sequencer down, moved batch time |
| [corrected-leader-clock](corrected-leader-clock.md) | A leader with a corrected clock followed a follower's drift |
| [drifting-clock](drifting-clock.md) | One drifting clock moved batch time |
| [jumped-follower-clock](jumped-follower-clock.md) | The leader adopted a follower's clock jump |
| [scattered-witness-clocks](scattered-witness-clocks.md) | Wrong clocks that agreed with no sequencer moved batch time |
| [slewed-leader-clock](slewed-leader-clock.md) | The witnesses voted for the leader's slewed clock |

### Restore

| Entry | Subject |
|---|---|
| [damaged-id-partition-in-a-restore](damaged-id-partition-in-a-restore.md) | A damaged id partition failed `restore`, although the history was intact |
| [interrupted-restore](interrupted-restore.md) | An interrupted restore could not be repeated, and some paths failed |
| [lost-segment-blocks-restore](lost-segment-blocks-restore.md) | One lost segment made every restore fail |
| [recovered-segment-with-foreign-receipts](recovered-segment-with-foreign-receipts.md) | Another ledger's receipts invalidated a recovered segment |
| [rehearsal-in-the-production-store](rehearsal-in-the-production-store.md) | A rehearsal made the real restore ambiguous |
| [restore-after-ledger-add](restore-after-ledger-add.md) | No ledger could be restored just after `ledger add` |
| [restore-at-an-old-position](restore-at-an-old-position.md) | A restore succeeded at an old position |
| [restore-by-another-user](restore-by-another-user.md) | A cluster that root had restored made no backup |
| [restore-copies-damage](restore-copies-damage.md) | `restore` copied damaged objects |
| [restore-ends-during-a-store-change](restore-ends-during-a-store-change.md) | A new store recorded a restore's copy as complete without its objects |
| [restore-ends-early-without-consent](restore-ends-early-without-consent.md) | `restore` ended at an earlier position without consent |
| [restore-of-a-misplaced-object](restore-of-a-misplaced-object.md) | `restore` executed another ledger's segment |
| [restore-of-unverified-id-runs](restore-of-unverified-id-runs.md) | A cluster restored from a snapshot of format version 2 needs its old history to become ready |
| [restore-source-in-a-new-store](restore-source-in-a-new-store.md) | A restored cluster forgot its old archive in a new store |
| [restore-to-small-heaps](restore-to-small-heaps.md) | `restore` accepted heaps that were too small |
| [restored-cluster-without-backup](restored-cluster-without-backup.md) | A restored cluster had no backup |
| [restored-log-lost-a-revocation](restored-log-lost-a-revocation.md) | A restored cluster's emptied sequencers accepted a revoked token |
| [resume-without-the-image](resume-without-the-image.md) | After a change of `archive_url`, `restore --resume` checked no id file |
| [snapshot-at-the-restored-position](snapshot-at-the-restored-position.md) | `restore` skipped a snapshot that ended at the restored position |
| [unlisted-id-file-in-a-restore](unlisted-id-file-in-a-restore.md) | A damaged id file that the snapshot does not list failed `restore` |

### Rolled-back and lost logs

| Entry | Subject |
|---|---|
| [abandoned-store-without-a-later-state](abandoned-store-without-a-later-state.md) | An abandoned store passed if none of its states conflicted |
| [checkpoints-of-an-abandoned-log](checkpoints-of-an-abandoned-log.md) | Checkpoints of an abandoned log gave wrong past balances |
| [election-cleared-a-rollback](election-cleared-a-rollback.md) | An election cleared a detected rollback, and the backup mixed two logs |
| [history-of-another-log](history-of-another-log.md) | A replica appended the history of another log |
| [own-store-refused-as-abandoned](own-store-refused-as-abandoned.md) | A cluster without a rollback refused its own store as abandoned |
| [replica-on-an-abandoned-store](replica-on-an-abandoned-store.md) | A replica replaced the tails of an abandoned store |
| [return-to-an-abandoned-store](return-to-an-abandoned-store.md) | A return to an abandoned store released the only correct copies |
| [rollback-behind-archived-history](rollback-behind-archived-history.md) | The rollback check missed history that was ahead of the archived state |
| [rollback-without-archive-url](rollback-without-archive-url.md) | A leader without `archive_url` admitted on a rolled-back log |
| [rolled-back-cluster](rolled-back-cluster.md) | A rolled-back cluster paid twice while its archive was unreachable |
| [rolled-back-revocation](rolled-back-revocation.md) | A rollback of all disks undid an archived revocation |
| [segments-of-an-abandoned-log](segments-of-an-abandoned-log.md) | A replica installed segments of an abandoned log |
| [store-of-a-reverted-rollback](store-of-a-reverted-rollback.md) | The store of a reverted rollback is accepted (open) |

### Tokens, keys and scopes

| Entry | Subject |
|---|---|
| [admin-token-leak](admin-token-leak.md) | Revoked admin tokens never left the token table |
| [deposed-leader-tokens](deposed-leader-tokens.md) | A deposed leader's token table made a revoked token valid |
| [empty-token-scope](empty-token-scope.md) | An empty scope created an unscoped token |
| [expiring-authority](expiring-authority.md) | Renewed node keys hid the authority's expiry |
| [first-token-on-empty-disks](first-token-on-empty-disks.md) | The revoked first admin token read all data after the sequencers lost their disks |
| [follow-retried-a-rejected-certificate](follow-retried-a-rejected-certificate.md) | `log export --follow` retried a rejected certificate without end |
| [isolated-gateway-token-verdict](isolated-gateway-token-verdict.md) | An isolated gateway vouched for a revoked token |
| [overtaken-token-table](overtaken-token-table.md) | A valid token was reported as revoked |
| [recreated-admin-token](recreated-admin-token.md) | An earlier `admin_token_hash` recreated a revoked token |
| [replaced-gateway-token-checks](replaced-gateway-token-checks.md) | Nodes checked tokens only with removed gateways |
| [revoked-chunk-identity](revoked-chunk-identity.md) | A refused chunk could replace the chunk that was resent for it |
| [revoked-connection-slots](revoked-connection-slots.md) | A revoked token kept its principal's HTTP connection slots |
| [revoked-token-status](revoked-token-status.md) | A revoked token read status and state hashes |
| [stall-fails-token-command](stall-fails-token-command.md) | A waiting call failed a token command of the same client |

### Diverged replicas

| Entry | Subject |
|---|---|
| [adopted-outcome-votes](adopted-outcome-votes.md) | An outcome that was taken from a sibling counted as a second vote (open for `id_conflict` and through a third ledger) |
| [altered-sealed-segment](altered-sealed-segment.md) | A sealed segment that was altered with valid checksums was never repaired |
| [altered-segment-summary](altered-segment-summary.md) | An altered segment's summary stayed in the archive |
| [confirmation-on-a-hung-replica](confirmation-on-a-hung-replica.md) | One replica's hung archive path delayed or refused every old retry |
| [copy-confirmed-an-altered-segment](copy-confirmed-an-altered-segment.md) | A copy of a replica confirmed its altered segment in the archive |
| [copy-of-a-diverged-replica](copy-of-a-diverged-replica.md) | Copies of a diverged replica outvoted the correct ones |
| [diverged-replica-answers](diverged-replica-answers.md) | A diverged replica answered wrongly until hashes were compared |
| [outcome-conflict-rebuild-loop](outcome-conflict-rebuild-loop.md) | One wrong outcome made the correct replicas rebuild forever |
| [rolling-restart-removed-segment-votes](rolling-restart-removed-segment-votes.md) | After a rolling restart, one dead replica stopped the confirmation of segments |
| [stale-relay-kept-its-vote](stale-relay-kept-its-vote.md) | A relay that had lost the sequencers kept its vote |
| [two-diverged-copies](two-diverged-copies.md) | Two differently diverged copies were never rebuilt |

### Ids and retries

| Entry | Subject |
|---|---|
| [archived-id-conflict-refused](archived-id-conflict-refused.md) | A reused archived id was refused instead of getting `id_conflict` |
| [close-during-conflict-lookup](close-during-conflict-lookup.md) | Closing the client could leave a conflict without a result |
| [colliding-ids](colliding-ids.md) | A member could stop a ledger with ids of one hash |
| [duplicate-behind-archive-search](duplicate-behind-archive-search.md) | A recent retry waited behind another operation's archive search |
| [emptied-archive-id-files](emptied-archive-id-files.md) | An emptied archive did not get its id files back |
| [id-files-in-a-provisional-archive](id-files-in-a-provisional-archive.md) | Id files of a briefly provisional archive did not reach its volume |
| [id-filter-growth](id-filter-growth.md) | The memory check passed only with a local default |
| [id-verification-with-lost-segments](id-verification-with-lost-segments.md) | Lost segments kept the verification of old id runs from ending |
| [inherited-open-id-partition](inherited-open-id-partition.md) | `restore --resume` omitted an id partition that the running cluster needed |
| [lagging-replica-admitted-a-retry](lagging-replica-admitted-a-retry.md) | A lagging replica let an old retry be sequenced during an archive outage |
| [lookup-backlog-starved-a-client](lookup-backlog-starved-a-client.md) | Mandatory lookups starved a client whose frames exceeded its queue |
| [lookup-stale-principal](lookup-stale-principal.md) | A lookup denied a transfer that the client had seen |
| [lookup-wait-counted-as-cpu-backlog](lookup-wait-counted-as-cpu-backlog.md) | An idle gateway refused retries whose lookups were slow |
| [lost-id-records-without-a-warning](lost-id-records-without-a-warning.md) | `status` did not warn of the lost segments that the verification of ids had found |
| [misplaced-id-page](misplaced-id-page.md) | A page of another id run made retries commit again |
| [other-content-passed-for-a-repeat](other-content-passed-for-a-repeat.md) | `submit` took a line with a reused id for a repeat |
| [pending-id-files-counted-as-damaged](pending-id-files-counted-as-damaged.md) | Id files that awaited their copy counted as damaged |
| [repeat-refused-by-a-probe](repeat-refused-by-a-probe.md) | A probe refused the repeat of a committed transfer |
| [repeated-id-verification](repeated-id-verification.md) | An idle ledger verified its old id runs again at each start |
| [repeated-opening-on-a-full-ledger](repeated-opening-on-a-full-ledger.md) | A repeated opening was forbidden on a full ledger |
| [retry-at-the-start-of-an-outage](retry-at-the-start-of-an-outage.md) | One old retry at the start of an archive outage stalled its account |
| [reused-id-replaced-a-reservation](reused-id-replaced-a-reservation.md) | A reused id replaced another transfer's reservation |
| [shared-id-filter](shared-id-filter.md) | One principal's random ids made another's checks cold (partly open) |
| [stale-id-summary](stale-id-summary.md) | A stale id summary made retries pay twice |
| [unreachable-replicas-refused-lookups](unreachable-replicas-refused-lookups.md) | A gateway with lost or slow links to the replicas refused fresh random ids |
| [waiting-retries-lower-bound](waiting-retries-lower-bound.md) | A test of waiting retries in which none had to wait |

### The archive

| Entry | Subject |
|---|---|
| [agreement-during-archive-outage](agreement-during-archive-outage.md) | A test that no longer required agreement during an archive outage |
| [archived-configuration](archived-configuration.md) | The archive had the leader's stale addresses and private settings |
| [archived-outcomes-block-local-ones](archived-outcomes-block-local-ones.md) | Fetches of archived outcomes blocked those of local ones |
| [backfill-with-provisional-archive](backfill-with-provisional-archive.md) | A backfill trusted a provisional archive |
| [bare-mount-point](bare-mount-point.md) | Commands created an archive on a bare mount point |
| [changed-archive-url](changed-archive-url.md) | `cluster start` created no directory in another archive |
| [damaged-archive-state](damaged-archive-state.md) | A damaged archive object counted as a missing one |
| [damaged-history-listing](damaged-history-listing.md) | One damaged listing of a ledger's history blocked `restore` |
| [damaged-listing](damaged-listing.md) | One damaged listing halted the cluster |
| [damaged-listings-of-other-stores](damaged-listings-of-other-stores.md) | One damaged listing ended a copy, or hid a cluster from `restore` |
| [emptied-store-and-a-short-history](emptied-store-and-a-short-history.md) | A replica with a short history hid an emptied store from its siblings |
| [late-backup-warning](late-backup-warning.md) | A backup could be two minutes old without a warning |
| [leader-without-archive](leader-without-archive.md) | A leader without an archive stopped the backup unnoticed |
| [misplaced-segment-with-its-receipts](misplaced-segment-with-its-receipts.md) | Another ledger's segment with its receipts passed `restore` and the scrub |
| [move-without-archive](move-without-archive.md) | A node without an archive accepted a partial snapshot |
| [objects-left-in-the-previous-store](objects-left-in-the-previous-store.md) | A change of `archive_url` left history in the previous store |
| [older-store-keeps-a-gap](older-store-keeps-a-gap.md) | An older copy of the store kept a gap between its segments |
| [probe-missed-the-old-archive](probe-missed-the-old-archive.md) | A retry stopped a restored cluster's reads while its old archive was unreachable |
| [provisional-archive-deletion](provisional-archive-deletion.md) | Deleting a provisional archive lost history |
| [provisional-archive-hid-outage](provisional-archive-hid-outage.md) | A provisional archive hid an outage |
| [recheck-stops-backup](recheck-stops-backup.md) | Damaged responses stopped the backup for minutes |
| [remount-loses-unconfirmed-segments](remount-loses-unconfirmed-segments.md) | A remounted store did not get the unconfirmed segments |
| [returned-ledger-needs-the-archive](returned-ledger-needs-the-archive.md) | A ledger that returns during an archive outage waits for archived outcomes |
| [s3-credential-failure](s3-credential-failure.md) | A failure of the S3 credentials stopped every replica |
| [s3-prefix-policy](s3-prefix-policy.md) | Credentials for one prefix could not finish a restore |
| [scrub-accepts-a-misplaced-segment](scrub-accepts-a-misplaced-segment.md) | The scrub accepted another ledger's segment |
| [snapshot-files-deleted-during-upload](snapshot-files-deleted-during-upload.md) | Snapshot uploads failed on files that were deleted meanwhile |
| [split-stores-stop-the-backup](split-stores-stop-the-backup.md) | Nodes on different stores stopped the backup unnoticed |
| [standby-outage-stopped-archiving](standby-outage-stopped-archiving.md) | A standby outage stopped the archiving of copied segments |
| [stopped-deletions](stopped-deletions.md) | A replica stopped deleting archived files |
| [truncated-copy-in-a-new-store](truncated-copy-in-a-new-store.md) | A truncated object in a new store passed for a copy |
| [unconfirmed-segments-without-an-alert](unconfirmed-segments-without-an-alert.md) | Segments that waited for confirmation raised no alert |
| [unmounted-archive](unmounted-archive.md) | An unmounted archive counted as an empty one |
| [unnoticed-archive-outage](unnoticed-archive-outage.md) | A ledger without sealed unordered ids never noticed an archive outage |
| [unreachable-old-archive](unreachable-old-archive.md) | A restored cluster needed the old archive to start and to make a backup |
| [upload-timeout](upload-timeout.md) | An upload's timeout closed a segment |

### Lost ledgers and waiting work

| Entry | Subject |
|---|---|
| [account-page-waits-for-lost-ledger](account-page-waits-for-lost-ledger.md) | A transfer that waits for a lost ledger blocked every account page |
| [admission-before-the-first-report](admission-before-the-first-report.md) | A starting gateway admitted without a heap credit |
| [captures-halted-a-full-ledger](captures-halted-a-full-ledger.md) | With a ledger lost, captures halted another whose accounts filled their heap |
| [expired-window-voids-heap-credit](expired-window-voids-heap-credit.md) | A sequencer pause let a gateway spend a heap credit repeatedly |
| [forgotten-outcomes-halt-a-ledger](forgotten-outcomes-halt-a-ledger.md) | After a crash of all nodes, a lost ledger halted a healthy one |
| [heap-credit-on-an-idle-cluster](heap-credit-on-an-idle-cluster.md) | Heap credits made an idle cluster refuse part of a request |
| [held-debit-refused-a-large-frame](held-debit-refused-a-large-frame.md) | A held debit caused refusals in a large frame |
| [held-frames-not-shared](held-frames-not-shared.md) | Input with an invalid token displaced that of a new token |
| [isolated-survivor](isolated-survivor.md) | A sequencer that survived in a partition skipped the rollback check |
| [largest-heap-set-the-credit](largest-heap-set-the-credit.md) | One replica's large heap let waiting work halt the other two |
| [later-debit-refused-a-condition](later-debit-refused-a-condition.md) | A later debit reserved the funds of a condition behind a held transfer |
| [later-debit-refused-a-held-one](later-debit-refused-a-held-one.md) | A later debit reserved the funds of a held one |
| [loose-bounds](loose-bounds.md) | Checks that pass under every outcome waited for a lost ledger |
| [lost-ledger-on-shared-nodes](lost-ledger-on-shared-nodes.md) | A lost ledger made a restarted sequencer halt the others |
| [multiplied-repair-rotations](multiplied-repair-rotations.md) | A ledger waited 67 s for outcomes that another healthy ledger had |
| [past-time-with-a-lost-ledger](past-time-with-a-lost-ledger.md) | A read at a past time needed every ledger |
| [refused-fx-transfer-reserves-funds](refused-fx-transfer-reserves-funds.md) | A refused FX transfer reserves the funds of a later debit |
| [reservation-ends-before-execution](reservation-ends-before-execution.md) | A reservation ends before its debit is executed |
| [snapshots-after-a-lost-ledger](snapshots-after-a-lost-ledger.md) | Healthy ledgers deleted the snapshots that a restore needed |
| [stalled-capture-blocks-pages](stalled-capture-blocks-pages.md) | A waiting query blocked all account pages from checkpoints |
| [stalled-reads-cancel-others](stalled-reads-cancel-others.md) | One ledger's stalled reads cancelled another's |
| [statement-waits-for-lost-ledger](statement-waits-for-lost-ledger.md) | A transfer that waits for a lost ledger blocks the statements of uninvolved accounts |
| [wait-probes-on-independent-accounts](wait-probes-on-independent-accounts.md) | Wait probes refused funded, independent transfers |
| [waiting-balance-reads](waiting-balance-reads.md) | Waiting balance reads exhausted the heap |
| [waiting-legs-multiplied](waiting-legs-multiplied.md) | Checkpoints multiplied the heap of waiting transfers |
| [waiting-reads-hide-backlog](waiting-reads-hide-backlog.md) | Waiting balance reads hide the backlog |
| [waiting-work-admission](waiting-work-admission.md) | A lost ledger halted a third one |
| [waiting-work-past-the-probe](waiting-work-past-the-probe.md) | Waiting work that passed its limits still paused a healthy node |

### Clients, HTTP and commands

| Entry | Subject |
|---|---|
| [build-version](build-version.md) | The build called itself 1.0.0 |
| [client-call-completion](client-call-completion.md) | Java calls threw, never completed or overran their timeout |
| [client-name-resolution](client-name-resolution.md) | A silent name server stopped the Java client |
| [client-stall-detection](client-stall-detection.md) | The Java client stayed on a gateway that could not serve it |
| [command-after-a-pause](command-after-a-pause.md) | A command after a pause appended chunks with a stale time |
| [command-failures](command-failures.md) | Commands that failed wrongly, or hid a failure |
| [contradictions-in-the-manual](contradictions-in-the-manual.md) | Statements of the manual that contradicted each other |
| [deep-http-pipeline](deep-http-pipeline.md) | More than 128 pipelined requests reset the connection |
| [fatal-error-with-blocked-output](fatal-error-with-blocked-output.md) | Blocked output kept a failed node running |
| [gateway-drain](gateway-drain.md) | SIGTERM cut off a gateway's responses |
| [http-pipelining-memory](http-pipelining-memory.md) | Pipelined HTTP requests exhausted the heap |
| [http-refusal-memory](http-refusal-memory.md) | Invalid elements exhausted a gateway's heap |
| [http-response-memory](http-response-memory.md) | HTTP responses outgrew their reservations |
| [prefetched-log-pages](prefetched-log-pages.md) | Prefetched log pages expired on a slow link |
| [short-lingering-close](short-lingering-close.md) | The lingering close ended before a slow client had its response |
| [short-log-export](short-log-export.md) | `log export` could end early with exit code 0 |
| [slow-name-server](slow-name-server.md) | A slow name server kept the relays unsubscribed |
| [stale-ledger-list](stale-ledger-list.md) | An added ledger was reported as unknown |
| [status-from-an-isolated-gateway](status-from-an-isolated-gateway.md) | `status` reported the view of an isolated gateway |
| [systemd-unit](systemd-unit.md) | The systemd unit made the archive read-only |
| [two-step-timeouts](two-step-timeouts.md) | A read of two steps took up to twice its timeout |
| [unreadable-cluster-file](unreadable-cluster-file.md) | An unreadable `cluster.toml` stayed ignored after `chmod` |
| [warnings-without-an-alert](warnings-without-an-alert.md) | Warnings about the backup had no alert |

### Memory and shared limits

| Entry | Subject |
|---|---|
| [absent-copy-account-heap](absent-copy-account-heap.md) | Accounts that were opened while the standby was down exhausted its heap |
| [account-page-heap](account-page-heap.md) | One account page exhausted the heap of every replica |
| [added-ledger-heap](added-ledger-heap.md) | Added ledgers overcommitted the heap |
| [colliding-account-numbers](colliding-account-numbers.md) | Colliding account numbers stalled a node |
| [colliding-relay-chains](colliding-relay-chains.md) | Colliding account numbers stalled every relay |
| [compared-statements-fill-the-heap](compared-statements-fill-the-heap.md) | Statements that waited for a second replica filled a gateway's heap |
| [incomplete-handshake-memory](incomplete-handshake-memory.md) | Incomplete TLS handshakes exhausted a small heap |
| [incomplete-line-memory](incomplete-line-memory.md) | Idle connections without a token exhausted a gateway's memory |
| [log-page-heap](log-page-heap.md) | Log pages exhausted a gateway's heap |
| [log-pages-on-a-small-heap](log-pages-on-a-small-heap.md) | A log page held one old repeat on a tiny heap |
| [monitoring-shared-anonymous-memory](monitoring-shared-anonymous-memory.md) | Unauthenticated frames could take the memory of metrics and status |
| [moved-ledger-heap](moved-ledger-heap.md) | A move exhausted its target's heap |
| [pipelined-connection-reset](pipelined-connection-reset.md) | Closing a pipelined HTTP connection destroyed its last response |
| [sequencer-memory-limits](sequencer-memory-limits.md) | Three structures of the sequencers had no effective limit |
| [skewed-accounts-at-restart](skewed-accounts-at-restart.md) | Skewed account numbers exhausted the heap at each restart |
| [snapshot-descriptors-in-an-outage](snapshot-descriptors-in-an-outage.md) | During another ledger's outage, a snapshot held a descriptor for each segment |
| [snapshot-descriptors](snapshot-descriptors.md) | A snapshot opened every file at once |
| [stopped-copy-blocked-openings](stopped-copy-blocked-openings.md) | A copy that had stopped executing made gateways refuse openings |
| [unfinished-lines-memory](unfinished-lines-memory.md) | `submit` kept every line after an unfinished one |
| [unknown-ledger-refusal-memory](unknown-ledger-refusal-memory.md) | Refusals for unknown ledgers reserved no memory |
| [unread-reply-memory](unread-reply-memory.md) | Unread small replies exhausted a gateway's memory |

### The sequencers and their log

| Entry | Subject |
|---|---|
| [deposed-leader-state](deposed-leader-state.md) | A deposed leader moved the backup back |
| [election-timeout-decay](election-timeout-decay.md) | The election timeout did not grow during slow elections |
| [evicted-session-refusal](evicted-session-refusal.md) | A sequenced operation could be reported as refused |
| [full-log-index](full-log-index.md) | A full log index stopped every ledger |
| [hung-log-read](hung-log-read.md) | A sequencer with a hung read kept its relay |
| [log-repair-from-lagging-peer](log-repair-from-lagging-peer.md) | A log segment counted as repaired by a copy that ended before the damage |
| [log-repair-header](log-repair-header.md) | A repaired log segment had no header |
| [needless-log-refusals](needless-log-refusals.md) | The leader refuses a ledger with a working majority (open) |
| [ready-without-needed-segment](ready-without-needed-segment.md) | A restarted sequencer was ready without a needed segment |
| [refused-sequenced-chunk](refused-sequenced-chunk.md) | A deposed leader's refusal gave a transfer another's outcome |
| [relay-restart-without-a-leader](relay-restart-without-a-leader.md) | A relay that restarted without a leader served no read |
| [slow-leader-detection](slow-leader-detection.md) | Noise could hide a moderately slow leader |
| [stale-log-segment](stale-log-segment.md) | A stale log segment published entries that never committed |
| [state-of-an-earlier-leader](state-of-an-earlier-leader.md) | A restore during the upgrade could miss a revocation |
| [suspended-leader](suspended-leader.md) | Batch time was behind after the leader's clocks had stopped |
| [two-leader-pauses](two-leader-pauses.md) | Two pauses of the leader left batch time behind |
| [unreadable-log-sector](unreadable-log-sector.md) | An unreadable sector stopped a sequencer at every start |

### Reads and queries

| Entry | Subject |
|---|---|
| [dropped-read-on-a-new-log](dropped-read-on-a-new-log.md) | The first request to a new cluster could time out |
| [failed-read-as-missing-segment](failed-read-as-missing-segment.md) | A peer's failed read counted as a missing segment |
| [hung-disk-blocks-queries](hung-disk-blocks-queries.md) | One hung disk stopped a gateway's queries |
| [query-queues](query-queues.md) | Lookups and totals were neither shared nor bounded |
| [restarted-query-on-a-stalled-gateway](restarted-query-on-a-stalled-gateway.md) | A restarted query kept the client on a stalled gateway |
| [slow-link-pages](slow-link-pages.md) | `log export` never finished a page on a slow link |
| [summaries-fill-the-disk](summaries-fill-the-disk.md) | Statements filled the disks with summaries |
| [wrapped-total](wrapped-total.md) | A total was wrong by 2^64 while a transfer was undecided |

### Replica files and rebuilds

| Entry | Subject |
|---|---|
| [account-table-rebuild-pause](account-table-rebuild-pause.md) | The rebuild for colliding account numbers paused a node |
| [damage-warning-after-a-copy](damage-warning-after-a-copy.md) | A segment that was just copied to a new store counted as damaged |
| [damaged-common-checkpoint](damaged-common-checkpoint.md) | One damaged common checkpoint ended the reads of its range |
| [deleted-directory-marker](deleted-directory-marker.md) | A replica that repaired an emptied data directory could not restart |
| [failed-directory-fsync](failed-directory-fsync.md) | A failed fsync of a directory had the wrong exit code |
| [failed-reads-and-stats](failed-reads-and-stats.md) | A failed read stopped the node, and a failed stat meant "absent" |
| [failed-snapshot-link](failed-snapshot-link.md) | A failed hard link stopped a snapshot's source |
| [file-of-another-kind](file-of-another-kind.md) | A file with the content of another kind stopped the node |
| [journal-without-its-outcomes](journal-without-its-outcomes.md) | A journal without its last outcomes passed as intact |
| [large-snapshot-files](large-snapshot-files.md) | An id run above 5 GB stopped its replica |
| [lost-newer-generation-marker](lost-newer-generation-marker.md) | A lost marker deleted a rebuilt replica's files |
| [misplaced-catalog-block](misplaced-catalog-block.md) | Another ledger's catalog block gave wrong statements and cut-offs |
| [misplaced-history-blocks](misplaced-history-blocks.md) | Another segment's summary or block made a statement omit transfers |
| [rebuild-without-a-source](rebuild-without-a-source.md) | Every replica discarded its state at once |
| [rolled-back-segment-balance](rolled-back-segment-balance.md) | A rolled-back segment gave a wrong balance |
| [snapshot-accounts-counted-twice](snapshot-accounts-counted-twice.md) | Openings were forbidden while an emptied node loaded a snapshot |
| [snapshots-of-damaged-files](snapshots-of-damaged-files.md) | Snapshots passed on cut, missing and stale files |
| [unreadable-mapped-page](unreadable-mapped-page.md) | An unreadable sector of a mapped id file stopped the node |
| [unrepeated-segment-request](unrepeated-segment-request.md) | A sequencer took a peer's empty answer for final |
| [unsynced-generation-marker](unsynced-generation-marker.md) | A crash and a later power loss made a replica rebuild |

### Relays and layout changes

| Entry | Subject |
|---|---|
| [chain-continued-across-a-gap](chain-continued-across-a-gap.md) | A relay continued a chain across a gap |
| [chained-fx-with-delayed-roots](chained-fx-with-delayed-roots.md) | Dependent FX transfers are slow after restarts with delayed roots and a lost ledger |
| [files-of-another-ledger](files-of-another-ledger.md) | A replica accepted another ledger's files |
| [finished-move-state](finished-move-state.md) | A finished move left a wrong status and the source's files |
| [fixed-settings](fixed-settings.md) | Empty nodes and `restore` accepted settings that cannot change |
| [ledger-added-to-a-full-node](ledger-added-to-a-full-node.md) | `ledger add` accepted a node whose accounts filled its heap |
| [move-to-a-stopped-target](move-to-a-stopped-target.md) | A move retired its source after the target had stopped |
| [move-to-unready-target](move-to-unready-target.md) | A move retired its source for a target that could not serve |
| [moved-ledger-counted-on-stopped-node](moved-ledger-counted-on-stopped-node.md) | A ledger that had left a stopped node still limited its other ledgers |
| [own-pause-as-silence](own-pause-as-silence.md) | A paused gateway reported healthy ledgers as lost |
| [replaced-addresses](replaced-addresses.md) | Running and restarted nodes disagreed on relay routes |
| [slow-uplink](slow-uplink.md) | A large submission never arrived over a slow uplink |
| [split-relay-routes](split-relay-routes.md) | Replicas on different relays hid their majority |
| [uncommitted-layout](uncommitted-layout.md) | An edited cluster.toml could make every replica delete its data |

### Found in 3.0.0 and in its fixes

| Entry | Subject |
|---|---|
| [abandoned-standbys-posted-a-lost-hold](abandoned-standbys-posted-a-lost-hold.md) | Two standbys of an abandoned log let a lost hold post |
| [account-tag-overflow](account-tag-overflow.md) | Waiting wide transfers overflowed the accounts' tags |
| [added-gateway-never-returns](added-gateway-never-returns.md) | A gateway that was added after a spare never gets its work back |
| [alerts-needed-a-short-scrape-interval](alerts-needed-a-short-scrape-interval.md) | Four alerts never fired with the documented configuration |
| [appended-ledger-stopped-the-upgrade](appended-ledger-stopped-the-upgrade.md) | The check of an edited ledger list stopped an upgrade |
| [archive-outage-stops-moves](archive-outage-stops-moves.md) | No replica move finishes during an archive outage |
| [archived-events-never-advanced](archived-events-never-advanced.md) | A cursor in archived history never advanced |
| [archived-hold-failed-other-posts](archived-hold-failed-other-posts.md) | An archived hold failed the other posts of its request |
| [archived-hold-stopped-expiry-in-outage](archived-hold-stopped-expiry-in-outage.md) | In an archive outage, one archived hold stopped the expiry of new ones |
| [archived-holds-stopped-expiry](archived-holds-stopped-expiry.md) | Archived holds with one deadline stopped all expiry |
| [bad-sector-in-the-archive](bad-sector-in-the-archive.md) | A bad sector in a `file:` archive counted as an outage |
| [branch-check](branch-check.md) | Which copies may answer |
| [cancellation-ended-another-replacement](cancellation-ended-another-replacement.md) | `remove-node` cancelled the wrong replacement of a sequencer |
| [cancelled-drain-removed-the-sequencer](cancelled-drain-removed-the-sequencer.md) | `drain --cancel` reported success, and the sequencer was removed anyway |
| [client-used-two-clusters](client-used-two-clusters.md) | One client committed an id in a source and in its restore |
| [commits-in-two-sites](commits-in-two-sites.md) | A site's loss lost acknowledged transfers after a repair |
| [common-deadline-delayed-expiry](common-deadline-delayed-expiry.md) | Holds with a common deadline delayed every expiry on their ledger |
| [corrected-sequencer-clocks-halted-the-log](corrected-sequencer-clocks-halted-the-log.md) | Correcting the sequencers' clocks halted the log |
| [cost-of-the-4.0.0-fixes](cost-of-the-4.0.0-fixes.md) | What the fixes of 4.0.0 cost in speed |
| [cursor-file-outlived-its-events](cursor-file-outlived-its-events.md) | A cursor file outlived its events |
| [cursor-of-a-restored-cluster-after-the-upgrade](cursor-of-a-restored-cluster-after-the-upgrade.md) | The upgrade refuses some cursors of a restored cluster |
| [cursor-under-another-scope](cursor-under-another-scope.md) | A cursor skipped events under a wider scope |
| [damaged-digest-stopped-the-scrub](damaged-digest-stopped-the-scrub.md) | One flipped bit in `digests` silently stopped a replica's scrub |
| [deadline-after-9999](deadline-after-9999.md) | A payer's distant deadline broke the payee's reads |
| [distant-witnesses-voted-for-the-median](distant-witnesses-voted-for-the-median.md) | Three wrong clocks of nine moved batch time by an hour |
| [drain-of-all-gateways-hung](drain-of-all-gateways-hung.md) | The drain of every gateway never ended |
| [drained-gateway-behind-nginx](drained-gateway-behind-nginx.md) | A drained gateway fails its share of the requests behind nginx |
| [drained-gateway-hid-an-alert](drained-gateway-hid-an-alert.md) | A drained gateway counted as redundancy in the alerts |
| [drains-restarted-all-roots](drains-restarted-all-roots.md) | Concurrent drains restarted the roots of all zones at once |
| [due-holds-of-a-lost-ledger](due-holds-of-a-lost-ledger.md) | A lost ledger's due holds delayed all other expiries |
| [earlier-release-forgets-its-fence](earlier-release-forgets-its-fence.md) | `restore` promised a fence that an earlier release does not keep |
| [edited-first-layout-swapped-ledgers](edited-first-layout-swapped-ledgers.md) | Sorting `ledgers` in `cluster.toml` swapped two currencies |
| [election-stopped-the-uploads](election-stopped-the-uploads.md) | An election stopped the replicas' uploads |
| [emptied-replica-copied-an-abandoned-log](emptied-replica-copied-an-abandoned-log.md) | An emptied replica installed a snapshot of an abandoned log |
| [emptied-replicas-wait-for-restarted-sequencers](emptied-replicas-wait-for-restarted-sequencers.md) | Emptied replicas and restarted sequencers wait for each other |
| [empty-ledger-in-an-old-archive](empty-ledger-in-an-old-archive.md) | An old archive with a new, empty ledger could not be restored |
| [event-readers-on-a-cut-off-gateway](event-readers-on-a-cut-off-gateway.md) | Event readers stayed on a gateway that was cut off |
| [evicted-token-is-revoked-in-part](evicted-token-is-revoked-in-part.md) | Revoking an evicted token leaves its deep descendants |
| [expired-tokens-kept-paying](expired-tokens-kept-paying.md) | An expired token kept paying when many expired together |
| [expiries-halted-a-ledger](expiries-halted-a-ledger.md) | Expiries halted a healthy ledger |
| [fence-ended-with-its-objects](fence-ended-with-its-objects.md) | A fence ended with the old cluster's objects |
| [fence-in-a-slow-store](fence-in-a-slow-store.md) | A fenced cluster kept paying while its store was slow |
| [fence-of-an-older-branch](fence-of-an-older-branch.md) | A fence blocked the last uploads of a restarted cluster |
| [first-event-read-gave-up](first-event-read-gave-up.md) | A gateway's first read of events gave up after 250 ms |
| [full-disk-outlasts-a-lost-ledger](full-disk-outlasts-a-lost-ledger.md) | A replica whose disk filled during another ledger's outage never resumes |
| [gateway-stop-refuses-slow-uploads](gateway-stop-refuses-slow-uploads.md) | Behind HAProxy, a gateway that stops refuses slow uploads |
| [growing-group-stayed-at-four](growing-group-stayed-at-four.md) | One zone's loss halted the log while three sequencers grew to five |
| [inherited-id-digests](inherited-id-digests.md) | A snapshot passes on a wrong id digest |
| [inserted-ledger-stopped-the-cluster](inserted-ledger-stopped-the-cluster.md) | A ledger inserted in `cluster.toml` stopped the cluster for good |
| [large-clock-steps](large-clock-steps.md) | A running cluster followed any step of its clocks |
| [large-credits-halted-a-ledger](large-credits-halted-a-ledger.md) | Large credits halted a healthy ledger |
| [leader-ignored-a-step-of-all-other-clocks](leader-ignored-a-step-of-all-other-clocks.md) | The leader ignored a step of all other clocks |
| [leaked-member-admin-token](leaked-member-admin-token.md) | A leaked member_admin token outlived its revocation |
| [long-ledger-codes-filled-the-heap](long-ledger-codes-filled-the-heap.md) | One request with long ledger codes stopped a gateway |
| [lost-ledger-slows-other-expiries](lost-ledger-slows-other-expiries.md) | A lost ledger slows the expiry of holds that avoid it |
| [lost-proposal-shortened-a-restore](lost-proposal-shortened-a-restore.md) | A lost object of a proposal shortened a restore silently |
| [lost-tails-of-an-old-archive](lost-tails-of-an-old-archive.md) | Lost tails of an old archive shortened a restore silently |
| [many-principals-filled-the-heap](many-principals-filled-the-heap.md) | Many principals exhausted the ledger nodes' heap |
| [marks-below-their-replies](marks-below-their-replies.md) | Marks, cursors and monotonic positions were below their replies |
| [member-import-opens-part-of-a-file](member-import-opens-part-of-a-file.md) | A member's refused import opens accounts |
| [new-link-hid-a-slow-gateway](new-link-hid-a-slow-gateway.md) | A new link made a slow gateway look fast |
| [new-principal-blocks-a-take-over](new-principal-blocks-a-take-over.md) | A new principal's transfer ends a take-over early |
| [nginx-resends-delete](nginx-resends-delete.md) | The supplied nginx configuration resends DELETE |
| [oversized-headers-reset-the-connection](oversized-headers-reset-the-connection.md) | Oversized headers made nginx fail every member's requests |
| [pauses-lowered-a-dead-peers-clock](pauses-lowered-a-dead-peers-clock.md) | Two slow clocks and an earlier pause let a hold post after its deadline |
| [profile-change-was-ignored](profile-change-was-ignored.md) | New S3 keys in a profile file were ignored |
| [proposals-of-a-new-branch](proposals-of-a-new-branch.md) | `restore` ignored the proposals of a new branch |
| [python-client-fork](python-client-fork.md) | A forked Python client returned another process's result |
| [python-client-proxy-rules-and-ca-file](python-client-proxy-rules-and-ca-file.md) | Two regressions of the Python client |
| [python-partial-post](python-partial-post.md) | The Python client showed a partial post as a full one |
| [python-proxy-variables](python-proxy-variables.md) | Unrelated proxy variables crashed the Python client |
| [python-truncated-times](python-truncated-times.md) | The Python client truncated times |
| [quote-revealed-the-balance](quote-revealed-the-balance.md) | Rejections under a standing quote revealed the maker's balance |
| [read-timeout-dropped-a-copied-object](read-timeout-dropped-a-copied-object.md) | One failed read made `restore` omit an intact object |
| [read-timeout-replaced-the-store-id](read-timeout-replaced-the-store-id.md) | Failed reads made the sequencers replace an intact `store-id` |
| [refused-openings-used-a-share](refused-openings-used-a-share.md) | Refused openings used up a member's share |
| [repeated-revocation-ended-wider-tokens](repeated-revocation-ended-wider-tokens.md) | A repeated revocation ended wider tokens |
| [replacement-removed-another-voter](replacement-removed-another-voter.md) | The replacement of a dead sequencer removed a live one of another zone |
| [resolutions-blocked-archive-reads](resolutions-blocked-archive-reads.md) | One request for resolutions blocked all archive reads |
| [resolutions-of-open-holds](resolutions-of-open-holds.md) | The engine checks that a resolution's hold is open |
| [restarted-sequencers-adopted-a-drift](restarted-sequencers-adopted-a-drift.md) | Restarted sequencers adopted one peer's drifted clock |
| [restore-after-an-upgrade-revived-tokens](restore-after-an-upgrade-revived-tokens.md) | A restore just after an upgrade revived revoked tokens |
| [restore-fenced-a-skipped-cluster](restore-fenced-a-skipped-cluster.md) | A restore dropped the payments of a cluster that it had skipped |
| [restore-omitted-zone-scope](restore-omitted-zone-scope.md) | `restore --hosts` omitted `zone_scope` |
| [restore-runbook](restore-runbook.md) | Following the restore runbook paid twice, lost a post and undid controls |
| [restore-skipped-a-used-cluster](restore-skipped-a-used-cluster.md) | `restore` skipped a cluster whose payments were only proposed |
| [restored-rehearsal](restored-rehearsal.md) | A restore of a rehearsal was no longer marked as one |
| [retry-code-depends-on-the-approval](retry-code-depends-on-the-approval.md) | A retry's rejection code depends on the kind of its approval |
| [returned-node-deleted-the-last-copy](returned-node-deleted-the-last-copy.md) | A returned node deleted the last copy of a ledger |
| [returning-gateway-stops-another](returning-gateway-stops-another.md) | A returning gateway puts a healthy gateway out of service |
| [returning-slot-gave-a-site-a-majority](returning-slot-gave-a-site-a-majority.md) | A returning slot gave one site a majority of the sequencers |
| [revoked-retry-reported-an-ended-approval](revoked-retry-reported-an-ended-approval.md) | During its token's revocation, a retry was told that its approval had ended |
| [rotated-member-left-descendants](rotated-member-left-descendants.md) | An often rotated member left a leaked token's descendants valid |
| [second-restore-accepted-lost-marks](second-restore-accepted-lost-marks.md) | A second restore accepted lost marks |
| [second-restore-undid-a-chosen-position](second-restore-undid-a-chosen-position.md) | A second restore brought back what `--position` had dropped |
| [silence-fenced-running-clusters](silence-fenced-running-clusters.md) | Silence fenced running clusters |
| [small-substitute-blocks-repair](small-substitute-blocks-repair.md) | After one spare with too little heap, repair ignores further spares |
| [snapshot-copied-damaged-digests](snapshot-copied-damaged-digests.md) | A snapshot passed on a damaged `digests` file |
| [sorted-ledgers-at-the-upgrade](sorted-ledgers-at-the-upgrade.md) | A ledger list that was sorted at the upgrade's first start was stored |
| [spare-host-cannot-take-a-standby](spare-host-cannot-take-a-standby.md) | A replacement machine cannot take a standby beside a ledger node |
| [spare-misses-new-sequencers](spare-misses-new-sequencers.md) | A spare never becomes ready once the sequencers that it knows are gone |
| [stale-copy-rebuild-in-a-seed](stale-copy-rebuild-in-a-seed.md) | The simulator took a stale copy's rebuild for a divergence |
| [stopped-copy-flooded-the-log-with-expiries](stopped-copy-flooded-the-log-with-expiries.md) | A replica with a full disk made gateways append expiries without end |
| [stopped-copy-refused-holds](stopped-copy-refused-holds.md) | A standby with a full disk refused a principal's holds |
| [store-change-runbook-never-continued](store-change-runbook-never-continued.md) | The runbook for a change of `archive_url` stopped after the first zone |
| [store-error-aborted-the-fence-wait](store-error-aborted-the-fence-wait.md) | A short outage of the store aborted `restore` after its fence |
| [token-list-filled-the-heap](token-list-filled-the-heap.md) | One list of tokens exhausted a gateway's heap |
| [token-lists-stalled-the-gateway](token-lists-stalled-the-gateway.md) | One member's token lists stalled a gateway |
| [token-scopes-filled-the-heap](token-scopes-filled-the-heap.md) | Tokens with many ranges exhausted the sequencers' heap |
| [transfer-overtook-a-refused-hold](transfer-overtook-a-refused-hold.md) | A transfer overtook a refused hold of its connection |
| [unknown-field-names-filled-the-heap](unknown-field-names-filled-the-heap.md) | Unknown field names exhausted a gateway's heap |
| [unknown-route-as-unused-id](unknown-route-as-unused-id.md) | An unknown route was taken for an unused id |
| [unreadable-fence](unreadable-fence.md) | The old nodes could not read a fence that root wrote |
| [unreadable-last-page](unreadable-last-page.md) | A bad sector in a file's last page stopped a sequencer at every start |
| [upgraded-ledger-cannot-rebuild](upgraded-ledger-cannot-rebuild.md) | An upgraded ledger that has lost every disk does not rebuild |
| [wide-request-filled-the-heap](wide-request-filled-the-heap.md) | One request of wide transfers exhausted a gateway's heap |
| [wide-scopes-slowed-the-gateway](wide-scopes-slowed-the-gateway.md) | A token with many ranges cost five times the CPU |
| [delayed-chunks-as-a-slow-clock](delayed-chunks-as-a-slow-clock.md) | Delayed chunks were measured as a slow clock |
| [delayed-witness-after-a-jump](delayed-witness-after-a-jump.md) | A delayed witness left batch time ahead after a jump |
| [needless-handovers](needless-handovers.md) | Healthy leaders handed over under load |
| [needless-shadows](needless-shadows.md) | Shadows started while the cluster did |
| [one-thread-took-all-archive-lookups](one-thread-took-all-archive-lookups.md) | One thread took all waiting archive lookups |
| [principal-after-the-last-manifest](principal-after-the-last-manifest.md) | A restore ended before a new principal's operation |
| [rejected-retries-waited-for-lookups](rejected-retries-waited-for-lookups.md) | Retries of rejected approved transfers waited for lookups (open in part) |
| [resends-filled-the-admission-window](resends-filled-the-admission-window.md) | A client's resends filled the admission window |
| [resolution-of-a-subset](resolution-of-a-subset.md) | The engine accepts a post of a balanced subset of a hold's legs (open) |
| [restart-after-a-fence](restart-after-a-fence.md) | A fenced cluster that restarted never uploaded its last records |
| [restore-during-a-store-change](restore-during-a-store-change.md) | A restore failed from both stores during a change of `archive_url` |
| [restore-from-another-network-namespace](restore-from-another-network-namespace.md) | A restore could fence a running cluster of another network namespace |
| [stale-standbys-outvoted-the-last-replica](stale-standbys-outvoted-the-last-replica.md) | Stale standbys outvoted the last replica |
| [token-ids-of-two-restores](token-ids-of-two-restores.md) | Two restores of one source assigned the same token ids |
| [evicted-resolutions](evicted-resolutions.md) | Resolutions that wait for their hold are evicted |
| [shadow-replays-a-short-history](shadow-replays-a-short-history.md) | A shadow replays a short history |
| [fence-acknowledged-by-an-old-log](fence-acknowledged-by-an-old-log.md) | A rolled-back log acknowledges a fence (open) |
| [init-omitted-a-host](init-omitted-a-host.md) | `init` omitted a host, and made a hundred gateways |

### Checkers, leads and costs

| Entry | Subject |
|---|---|
| [changed-checks](changed-checks.md) | Review of the changed checks |
| [closed-leads](closed-leads.md) | Closed leads |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes cost in speed |
| [cost-of-the-invariants](cost-of-the-invariants.md) | What the four invariants cost |
| [cost-of-a-transfer](cost-of-a-transfer.md) | The cost of a transfer outside execution, and why cores stay idle |
| [duplicates-in-the-audit](duplicates-in-the-audit.md) | The audit accepted a false duplicate on a first submission |
| [duplicates-in-the-history-checker](duplicates-in-the-history-checker.md) | The history checker accepted false duplicates |
| [final-retry-deadline](final-retry-deadline.md) | Retries from the archive can miss the audit's deadline (open) |
| [open-leads](open-leads.md) | Open leads |
| [order-check-matched-an-old-message](order-check-matched-an-old-message.md) | The simulator's order check missed a documented exception |
| [simulated-membership-turn](simulated-membership-turn.md) | The simulator never released held messages |
| [verify-passed-a-diverged-replica](verify-passed-a-diverged-replica.md) | Under load, verify passed a diverged replica |
