package com.hexmoor.migration.legacy;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.CorruptDataException;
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
        LegacyState newest = Stream.concat(
                        names.reversed().stream().map(name -> VERSION_DIRECTORY + name), Stream.of(KEY))
                .flatMap(key -> Stream.ofNullable(ArchivedSegments.readObject(archive, key)))
                .map(LegacyState::decode)
                .max(LOG_ORDER)
                .orElseThrow(() -> new CorruptDataException(
                        "archive object " + KEY + " is missing or damaged, and has no intact copy"));
        if (!names.isEmpty() && HexFormat.fromHexDigitsToLong(names.getLast(), 0, 16) > newest.position) {
            onDamage.accept("archive object " + VERSION_DIRECTORY + names.getLast() + ", the newest state, is damaged");
        }
        return newest;
    }

    private static List<String> listVersions(Archive archive) {
        return archive.listConfirmed(VERSION_DIRECTORY).stream()
                .filter(name -> name.matches("[0-9a-f]{16}(-[0-9a-f]{16})+"))
                .toList();
    }

    private static LegacyState decode(ByteReader in) {
        // The log's id.
        in.readLong();
        long position = in.readVarint();
        Layout layout = Layout.decode(in);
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
