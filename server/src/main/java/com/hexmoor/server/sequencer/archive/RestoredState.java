package com.hexmoor.server.sequencer.archive;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.ledger.history.ArchivedHistory;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.objects.proto.Manifest;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.sequencer.state.LogLineage;
import com.hexmoor.server.sequencer.state.SequencerState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** What the sequencers of a restored cluster start with. Methods block, and throw ArchiveException or CorruptDataException. */
public final class RestoredState {
    /** Each has the batch time at the restored position, and the earlier cluster's tokens and admin token hashes. */
    private static final List<String> COPY_KEYS = List.of("cluster/restored-state", "cluster/restored-state.copy");

    private RestoredState() {}

    /** Makes the cluster of target start with tokens, and keeps its batch times at or after timeMillis. */
    public static void writeTokens(Archive target, TokenTable tokens, List<String> adminTokenHashes, long timeMillis) {
        ByteWriter payload =
                SequencerState.encodeHashes(adminTokenHashes, tokens.encode(new ByteWriter().writeVarint(timeMillis)));
        COPY_KEYS.forEach(key -> ChecksummedObjects.writeAndVerify(target, key, payload));
    }

    /** Makes target restorable before cluster has uploaded a state. It follows {@link #writeTokens}. */
    public static void writeInitialBackup(Archive target, ClusterConfig cluster) {
        long position = cluster.settings().get(SettingKeys.RESTORED_POSITION);
        SequencerState restored = readState(target, position, cluster.ledgers().size());
        var state = new ArchivedState(
                0,
                position,
                cluster.layout(),
                ClusterToml.format(cluster),
                restored.getTokens(),
                List.of(),
                0,
                restored.getAdminTokenHashes(),
                LogLineage.EMPTY);
        ChecksummedObjects.writeAndVerify(target, ArchivedState.INITIAL_KEY, state.encode());
    }

    /** Returns whether archive certainly has the position and the tokens with which its cluster was restored. */
    public static boolean isUnchanged(Archive archive) {
        ArchivedState initial = ArchivedState.readIfIntact(archive, ArchivedState.INITIAL_KEY);
        if (initial == null) {
            return false;
        }
        var damage = new ArrayList<String>();
        ArchivedState latest = ArchivedState.read(archive, damage::add);
        return damage.isEmpty()
                && Math.max(latest.position(), ArchivedHistory.findLastTailPosition(archive)) == initial.position()
                && latest.tokens().getRevocationCount() == initial.tokens().getRevocationCount()
                // The first leader adds the token of client.toml.
                && latest.tokens().getVersion() <= initial.tokens().getVersion() + 1;
    }

    static SequencerState readState(Archive archive, long position, int ledgerCount) {
        ByteReader in = COPY_KEYS.stream()
                .map(key -> ChecksummedObjects.read(archive, key))
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow(() ->
                        new CorruptDataException("archive object " + COPY_KEYS.getFirst() + " is missing or damaged"));
        return SequencerState.createRestored(
                position,
                ledgerCount,
                Manifest.newBuilder()
                        .setTimeMillis(in.readVarint())
                        .setTokens(ByteString.copyFrom(
                                TokenTable.decode(in).encode(new ByteWriter()).toByteArray()))
                        .addAllAdminTokenHashes(SequencerState.decodeHashes(in))
                        .build());
    }
}
