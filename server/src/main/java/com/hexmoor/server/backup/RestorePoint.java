package com.hexmoor.server.backup;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SequencerPlacement;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.ledger.archive.ArchivedSnapshot;
import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.objects.manifest.RestoreOrigins;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.schema.LedgerRoot;
import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.schema.RestoreOrigin;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The state with which a restored cluster starts.
 *
 * @param timeMillis the batch time of the operation at position
 * @param trees those of the ledgers that exist at position, by index
 * @param notes tells the operator what is lost or left out
 */
public record RestorePoint(
        Manifest source,
        TokenTable tokens,
        long position,
        long timeMillis,
        List<LedgerTree> trees,
        List<String> notes) {
    /** Writes the manifest from which the log of cluster starts. sourceUrl is the store of source. */
    public void publishInitialManifest(Archive target, ClusterConfig cluster, String sourceUrl, boolean isRehearsal) {
        var unfencedIds = new ArrayList<>(RestoreOrigins.listUnfencedIds(source.getOrigin()));
        if (isRehearsal) {
            unfencedIds.add(source.getClusterId());
        }
        TokenTable initialTokens = tokens.skipLostIds(cluster.clusterId());
        Manifest.Builder manifest = Manifests.createBuilder(cluster, initialTokens, source.getAdminTokenHashesList())
                .setNumber(Manifests.FIRST_NUMBER)
                .setPosition(position)
                .setTimeMillis(timeMillis)
                .setLineage(source.getLineage())
                .setOrigin(RestoreOrigin.newBuilder()
                        .setClusterId(source.getClusterId())
                        .setPosition(position)
                        .addPendingSources(RestoreOrigin.Source.newBuilder()
                                .setUrl(sourceUrl)
                                .setClusterId(source.getClusterId()))
                        .addAllPendingSources(source.getOrigin().getPendingSourcesList())
                        .setIsRehearsal(!unfencedIds.isEmpty())
                        .addAllUnfencedClusterIds(unfencedIds)
                        .setTokenVersion(initialTokens.getVersion()));
        trees.forEach(tree -> manifest.addRoots(LedgerRoot.newBuilder()
                .setRoot(tree.getRoot().toProto())
                .setPosition(position)
                .setCompletePosition(position)));
        if (!ManifestStore.publish(target, manifest.build())) {
            throw new CorruptDataException("the new archive has another object at "
                    + ManifestStore.formatKey(Manifests.FIRST_NUMBER) + ", so another restore has taken over");
        }
    }

    /** Returns the number of accounts with which ledger starts. It reads its snapshot and the later records from target. */
    public long countAccounts(int ledger, Archive target) {
        var reader = new ObjectReader(List.of(target));
        // A hash set would be slow for account numbers that were chosen to collide.
        LongStream.Builder numbers = LongStream.builder();
        TreeEntry entry = trees.get(ledger).findLast(EntryKind.SNAPSHOT);
        long decidedPosition = 0;
        if (entry != null) {
            var snapshot = new ArchivedSnapshot(entry, reader);
            snapshot.visitAccounts(account -> numbers.add(account.number()));
            decidedPosition = snapshot.getManifest().decidedPosition();
        }
        var operation = new Operation();
        LedgerSource.ofTree(ledger, trees.get(ledger), reader).visitRecords(decidedPosition, position, record -> {
            if (!record.isMark() && record.outcome == Outcome.COMMITTED) {
                record.decodeOperation(operation);
                if (operation.opensAccount()) {
                    numbers.add(operation.account);
                }
            }
        });
        return numbers.build().sorted().distinct().count();
    }

    /** Returns the old nodes that are neither removed nor idle after their replacement, with new indexes, and as if no unfinished move had started and the change of the sequencers had ended. */
    public List<NodeConfig> listSettledNodes() {
        ClusterConfig old = Backup.parseConfiguration(source);
        var nodes = new ArrayList<NodeConfig>();
        List<NodeConfig> voters = SequencerPlacement.predictVoters(old.layout());
        for (NodeConfig node : old.findActiveNodes()) {
            if (node.role() == Role.SEQUENCER && !voters.contains(node)) {
                continue;
            }
            List<Integer> ledgers = node.ledgers().stream()
                    .filter(ledger -> ledger < trees.size() && !old.layout().isMoveTarget(node.index(), ledger))
                    .toList();
            if (ledgers.isEmpty() && old.layout().repair().isReplaced(node.index())) {
                continue;
            }
            nodes.add(new NodeConfig(
                    nodes.size(),
                    node.id(),
                    node.role(),
                    node.zone(),
                    node.host(),
                    node.port(),
                    node.httpPort(),
                    node.clientPort(),
                    ledgers,
                    node.site()));
        }
        return nodes;
    }
}
