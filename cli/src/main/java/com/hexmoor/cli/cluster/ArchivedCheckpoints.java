package com.hexmoor.cli.cluster;

import com.hexmoor.cli.verify.CheckpointSource;
import com.hexmoor.server.backup.Backup;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.ledger.checkpoint.CommonCheckpoints;
import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.process.archive.Archives;
import com.hexmoor.server.runtime.Archive;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/** The common checkpoints in a cluster's archive. */
public record ArchivedCheckpoints(Archive archive, UUID clusterId) implements CheckpointSource {
    public static ArchivedCheckpoints open(Path clusterDirectory) {
        Path clusterFile = new ClusterFiles(clusterDirectory).getClusterFile();
        if (!Files.exists(clusterFile)) {
            throw new IllegalArgumentException("--from reads the archive, whose URL is in the missing " + clusterFile);
        }
        ClusterConfig cluster = ClusterToml.read(clusterFile);
        Archive archive = Archives.openConfigured(cluster, clusterDirectory);
        if (archive == null) {
            throw new IllegalArgumentException("--from needs checkpoints, but the cluster has no archive_url");
        }
        return new ArchivedCheckpoints(archive, cluster.clusterId());
    }

    @Override
    public long findAtOrBefore(String ledgerCode, long position) {
        return openLedger(ledgerCode)
                .findIntactAtOrBefore(
                        position, key -> System.err.println("skipping the damaged archive object " + key));
    }

    @Override
    public BigInteger readAccounts(String ledgerCode, long position, AccountConsumer consumer) {
        return openLedger(ledgerCode).readAccounts(position, consumer::addAccount);
    }

    /** Returns the checkpoints that the newest manifest has for a ledger. */
    public CommonCheckpoints openLedger(String ledgerCode) {
        if (ManifestStore.findHead(archive) == null) {
            return new CommonCheckpoints(() -> LedgerTree.createEmpty(ledgerCode), new ObjectReader(List.of(archive)));
        }
        Backup backup = Backup.readHead(archive, url -> Archives.openCluster(url, clusterId));
        int ledger = Manifests.decodeLayout(backup.manifest()).ledgers().indexOf(ledgerCode);
        var reader = new ObjectReader(backup.stores());
        LedgerTree tree = ledger >= 0 && backup.manifest().getRoots(ledger).hasRoot()
                ? LedgerTree.load(
                        ObjectRef.fromProto(backup.manifest().getRoots(ledger).getRoot()), reader::readAll)
                : LedgerTree.createEmpty(ledgerCode);
        return new CommonCheckpoints(() -> tree, reader);
    }
}
