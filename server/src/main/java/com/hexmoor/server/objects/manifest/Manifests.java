package com.hexmoor.server.objects.manifest;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.objects.Sha256;
import com.hexmoor.server.schema.LedgerRoot;
import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.schema.ManifestSummary;
import java.util.List;

/** Derives values from a {@link Manifest}. */
public final class Manifests {
    public static final long FIRST_NUMBER = 1;

    private Manifests() {}

    /** Returns a builder with the fields that describe cluster and its tokens. */
    public static Manifest.Builder createBuilder(
            ClusterConfig cluster, TokenTable tokens, List<String> adminTokenHashes) {
        return Manifest.newBuilder()
                .setClusterId(cluster.clusterId().toString())
                .setTokens(tokens.toBytes())
                .addAllAdminTokenHashes(adminTokenHashes)
                .setLayout(ByteString.copyFrom(cluster.layout().toBytes()))
                .setConfiguration(ClusterToml.format(cluster));
    }

    public static Sha256 computeHash(Manifest manifest) {
        return Sha256.compute(manifest.toByteArray());
    }

    public static ManifestSummary createSummary(Manifest manifest) {
        return ManifestSummary.newBuilder()
                .setLogId(manifest.getLogId())
                .setBranchId(manifest.getBranchId())
                .setNumber(manifest.getNumber())
                .setHash(computeHash(manifest).bytes())
                .setPosition(manifest.getPosition())
                .setTokenVersion(TokenTable.decodeVersion(
                        new ByteReader(manifest.getTokens().toByteArray())))
                .setLoggedLayoutVersion(manifest.getLoggedLayoutVersion())
                .setSuccessorClusterId(manifest.getSuccessorClusterId())
                .build();
    }

    public static TokenTable decodeTokens(Manifest manifest) {
        return TokenTable.decode(new ByteReader(manifest.getTokens().toByteArray()));
    }

    public static Layout decodeLayout(Manifest manifest) {
        return Layout.decode(new ByteReader(manifest.getLayout().toByteArray()));
    }

    /** Returns the position through which the trees have every record of every ledger. */
    public static long getRestorablePosition(Manifest manifest) {
        return manifest.getRootsList().stream()
                .mapToLong(LedgerRoot::getCompletePosition)
                .min()
                .orElse(0);
    }

    /** Returns the entry of ledger, which may have been added after manifest. */
    public static LedgerRoot getLedgerRoot(Manifest manifest, int ledger) {
        return ledger < manifest.getRootsCount()
                ? manifest.getRoots(ledger)
                : LedgerRoot.newBuilder()
                        .setCompletePosition(manifest.getPosition())
                        .build();
    }

    public static boolean isFence(Manifest manifest) {
        return !manifest.getSuccessorClusterId().isEmpty();
    }
}
