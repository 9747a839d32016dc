package com.hexmoor.server.sequencer.archive;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.ledger.history.ArchivedHistory;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.sequencer.state.LogLineage;
import com.hexmoor.server.sequencer.state.SequencerState;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sequencers' part of a backup. It is one object, so its parts are always of one moment.
 *
 * @param logId a random number that the log has committed, which tells it from another log of the same cluster id
 * @param position every ledger and principal of the log through this position is included
 * @param configuration the text of cluster.toml
 * @param creationBounds by ledger index, a position before the ledger's creation; 0 or absent if none is known
 * @param loggedLayoutVersion the version of the last layout that the log has committed, or 0; layout may be from a file
 * @param adminTokenHashes see {@link SequencerState#getAdminTokenHashes}
 * @param lineage tells the log from another continuation of the same disks
 */
public record ArchivedState(
        long logId,
        long position,
        Layout layout,
        String configuration,
        TokenTable tokens,
        List<Long> creationBounds,
        long loggedLayoutVersion,
        List<String> adminTokenHashes,
        LogLineage lineage) {
    /** A second copy of the last state that a leader wrote. An archive of format version 2 has no {@link StateVersion}. */
    public static final String KEY = "cluster/state";

    /** The state of a restored cluster until its first upload. Its logId is 0, and it does not make a log the owner. */
    static final String INITIAL_KEY = "cluster/restored-backup";

    private static final int MAX_LISTING_COUNT = 20;

    /** Changes of the tokens and of the layout take no position. */
    private static final Comparator<ArchivedState> LOG_ORDER = Comparator.comparingLong(ArchivedState::position)
            .thenComparingLong(state -> state.tokens.getVersion())
            .thenComparingLong(state -> state.layout.version());

    /** Returns whether archive has a state, intact or not. Blocks, and throws ArchiveException. */
    public static boolean isPresent(Archive archive) {
        return archive.getSize(KEY) != Archive.ABSENT
                || !StateVersion.listVersions(archive).isEmpty()
                || archive.getSize(INITIAL_KEY) != Archive.ABSENT;
    }

    /** Returns a position at which ledger did not exist yet. It may also be a ledger that was added after this state. */
    public long getCreationBound(int ledger) {
        if (ledger >= layout.ledgers().size()) {
            return position;
        }
        return ledger < creationBounds.size() ? creationBounds.get(ledger) : 0;
    }

    /** Returns the newest intact state. Blocks, and throws ArchiveException or CorruptDataException. */
    public static ArchivedState read(Archive archive) {
        return read(archive, _ -> {});
    }

    /** Like {@link #read(Archive)}. If a newer state is damaged, it passes a description to onDamage. */
    public static ArchivedState read(Archive archive, Consumer<String> onDamage) {
        List<StateVersion> versions = StateVersion.listVersions(archive);
        ArchivedState newest = null;
        for (int count = 1; !versions.isEmpty() && newest == null && count < MAX_LISTING_COUNT; count++) {
            newest = readIfIntact(archive, versions.getLast().getKey());
            // A running cluster deletes the versions that it has superseded.
            List<StateVersion> previous = versions;
            versions = newest == null ? StateVersion.listVersions(archive) : versions;
            if (versions.equals(previous)) {
                break;
            }
        }
        ArchivedState state = selectLater(newest, readIfIntact(archive, KEY));
        if (newest == null && !versions.isEmpty()) {
            StateVersion last = versions.getLast();
            if (state == null || state.position < last.position()) {
                onDamage.accept("archive object " + last.getKey() + ", the state at position " + last.position()
                        + ", is damaged");
                for (StateVersion version : versions.reversed()) {
                    state = selectLater(state, readIfIntact(archive, version.getKey()));
                }
            }
        }
        if (state == null) {
            state = readIfIntact(archive, INITIAL_KEY);
            if (archive.getSize(KEY) != Archive.ABSENT || ArchivedHistory.findLastTailPosition(archive) > 0) {
                onDamage.accept("archive object " + KEY + " is missing or damaged");
            }
        }
        if (state == null) {
            throw new CorruptDataException("archive object " + KEY + " is missing or damaged, and has no intact copy");
        }
        return state;
    }

    /** Returns null if key is missing, and throws CorruptDataException if it is damaged. */
    static @Nullable ArchivedState readIfPresent(Archive archive, String key) {
        ByteReader in = ChecksummedObjects.readIfPresent(archive, key);
        return in == null ? null : decode(in);
    }

    static @Nullable ArchivedState readIfIntact(Archive archive, String key) {
        ByteReader in = ChecksummedObjects.read(archive, key);
        return in == null ? null : decode(in);
    }

    private static @Nullable ArchivedState selectLater(
            @Nullable ArchivedState preferred, @Nullable ArchivedState other) {
        return preferred == null || (other != null && LOG_ORDER.compare(other, preferred) > 0) ? other : preferred;
    }

    private static ArchivedState decode(ByteReader in) {
        return new ArchivedState(
                in.readLong(),
                in.readVarint(),
                Layout.decode(in),
                in.readString(),
                TokenTable.decode(in),
                Stream.generate(in::readVarint)
                        .limit(in.hasRemaining() ? in.readCount() : 0)
                        .toList(),
                in.hasRemaining() ? in.readVarint() : 0,
                SequencerState.decodeHashes(in),
                LogLineage.decode(in));
    }

    void write(Archive archive, String key) {
        ChecksummedObjects.write(archive, key, encode());
    }

    ByteWriter encode() {
        ByteWriter out = layout.encode(new ByteWriter().writeLong(logId).writeVarint(position))
                .writeString(configuration);
        tokens.encode(out).writeVarint(creationBounds.size());
        creationBounds.forEach(out::writeVarint);
        return lineage.encode(SequencerState.encodeHashes(adminTokenHashes, out.writeVarint(loggedLayoutVersion)));
    }
}
