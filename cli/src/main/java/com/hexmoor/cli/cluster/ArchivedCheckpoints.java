package com.hexmoor.cli.cluster;

import com.hexmoor.cli.verify.CheckpointSource;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.ledger.checkpoint.CommonCheckpoints;
import com.hexmoor.server.process.archive.Archives;
import com.hexmoor.server.runtime.Archive;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;

/** The common checkpoints in a cluster's archive. */
public record ArchivedCheckpoints(Archive archive) implements CheckpointSource {
    public static ArchivedCheckpoints open(Path clusterDirectory) {
        Path clusterFile = new ClusterFiles(clusterDirectory).getClusterFile();
        if (!Files.exists(clusterFile)) {
            throw new IllegalArgumentException("--from reads the archive, whose URL is in the missing " + clusterFile);
        }
        Archive archive = Archives.openConfigured(ClusterToml.read(clusterFile), clusterDirectory);
        if (archive == null) {
            throw new IllegalArgumentException("--from needs checkpoints, but the cluster has no archive_url");
        }
        return new ArchivedCheckpoints(archive);
    }

    @Override
    public long findAtOrBefore(String ledgerCode, long position) {
        return new CommonCheckpoints(archive, ledgerCode)
                .findIntactAtOrBefore(
                        position, key -> System.err.println("skipping the damaged archive object " + key));
    }

    @Override
    public BigInteger readAccounts(String ledgerCode, long position, AccountConsumer consumer) {
        return new CommonCheckpoints(archive, ledgerCode).readAccounts(position, consumer::addAccount);
    }
}
