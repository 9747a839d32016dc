package com.hexmoor.migration.legacy;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The sequencers' part of an archive of format version 2 or 3.
 *
 * @param position every ledger and principal of the log through this position is included
 * @param configuration the text of cluster.toml
 */
public record LegacyState(
        long position, Layout layout, String configuration, TokenTable tokens, List<String> adminTokenHashes) {
    public static final String KEY = "cluster/state";

    /** Format version 3 has a copy of each recent state here, whose name starts with its position. */
    private static final String VERSION_DIRECTORY = "cluster/states/";

    /** Set in the position of a fence. An earlier release admits nothing once its archive has a position that its log lacks. */
    private static final long FENCE_FLAG = 1L << 60;

    /** Changes of the tokens and of the layout take no position. */
    private static final Comparator<LegacyState> LOG_ORDER = Comparator.comparingLong(LegacyState::position)
            .thenComparingLong(state -> state.tokens.getVersion())
            .thenComparingLong(state -> state.layout.version());

    /** Returns whether archive has a state, intact or not. */
    public static boolean isPresent(Archive archive) {
        return archive.getSize(KEY) != Archive.ABSENT || !listVersions(archive).isEmpty();
    }

    /** Returns the newest intact state. If a newer one is damaged, it passes a description to onDamage. */
    public static LegacyState read(Archive archive, Consumer<String> onDamage) {
        List<String> names = listVersions(archive);
        LegacyState newest = decode(new ByteReader(readNewestPayload(archive, names)));
        names.reversed().stream()
                .filter(name -> (HexFormat.fromHexDigitsToLong(name, 0, 16) & ~FENCE_FLAG) > newest.position)
                .findFirst()
                .ifPresent(name -> onDamage.accept(
                        "archive object " + VERSION_DIRECTORY + name + ", the newest state, is damaged"));
        return newest;
    }

    /**
     * Stores the newest state again with {@link #FENCE_FLAG}. Returns false if that was unnecessary. A leader's upload that is
     * in progress can replace the fence, so the caller must repeat it until then.
     */
    public static boolean writeFence(Archive archive) {
        ByteReader stored = ArchivedSegments.readObject(archive, KEY);
        if (stored != null) {
            stored.skip(Long.BYTES);
            if (stored.readVarint() >= FENCE_FLAG) {
                return false;
            }
        }
        var in = new ByteReader(readNewestPayload(archive, listVersions(archive)));
        long logId = in.readLong();
        long position = in.readVarint() | FENCE_FLAG;
        ByteWriter fence = new ByteWriter()
                .writeLong(logId)
                .writeVarint(position)
                .writeBytes(in.getArray(), in.getOffset(), in.getRemaining());
        ChecksummedObjects.write(
                archive, "%s%016x-%016x-%016x".formatted(VERSION_DIRECTORY, position, 0, logId), fence);
        ChecksummedObjects.writeAndVerify(archive, KEY, fence);
        return true;
    }

    private static byte[] readNewestPayload(Archive archive, List<String> versionNames) {
        return Stream.concat(versionNames.reversed().stream().map(name -> VERSION_DIRECTORY + name), Stream.of(KEY))
                .flatMap(key -> Stream.ofNullable(ArchivedSegments.readObject(archive, key)))
                .map(in -> Arrays.copyOfRange(in.getArray(), in.getOffset(), in.getOffset() + in.getRemaining()))
                .max(Comparator.comparing(payload -> decode(new ByteReader(payload)), LOG_ORDER))
                .orElseThrow(() -> new CorruptDataException(
                        "archive object " + KEY + " is missing or damaged, and has no intact copy"));
    }

    private static List<String> listVersions(Archive archive) {
        return archive.listConfirmed(VERSION_DIRECTORY).stream()
                .filter(name -> name.matches("[0-9a-f]{16}(-[0-9a-f]{16})+"))
                .toList();
    }

    private static LegacyState decode(ByteReader in) {
        // The log's id.
        in.readLong();
        long position = in.readVarint() & ~FENCE_FLAG;
        Layout layout = Layout.decodePrefix(in);
        String configuration = in.readString();
        TokenTable tokens = TokenTable.decode(in);
        // Later builds append the ledgers' creation bounds, the layout version of the log, and the hashes.
        for (int remaining = in.hasRemaining() ? in.readCount() : 0; remaining > 0; remaining--) {
            in.readVarint();
        }
        if (in.hasRemaining()) {
            in.readVarint();
        }
        List<String> hashes = Stream.generate(in::readString)
                .limit(in.hasRemaining() ? in.readCount() : 0)
                .toList();
        return new LegacyState(position, layout, configuration, tokens, hashes);
    }
}
