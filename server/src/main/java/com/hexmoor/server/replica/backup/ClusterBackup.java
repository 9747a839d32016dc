package com.hexmoor.server.replica.backup;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.sequencer.ArchivedState;
import com.hexmoor.server.sequencer.StateArchiver;
import com.hexmoor.server.storage.archive.RestoreSource;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** The archive of a cluster, as the source of a restore. It is only read. Methods block, and throw ArchiveException. */
public final class ClusterBackup {
    /** Applies a blocking function to independent items, in parallel if it can, and returns the results in order. */
    public interface Mapper {
        <T, R> List<R> mapItems(List<T> items, Function<T, R> function);
    }

    private final Mapper mapper;
    private final ArchivedState state;
    private final long position;
    private final List<LedgerBackup> ledgers;

    public ClusterBackup(Archive source) {
        this(source, ClusterBackup::mapSerially);
    }

    public ClusterBackup(Archive source, Mapper mapper) {
        this.mapper = mapper;
        state = ArchivedState.read(source);
        List<LedgerBackup> known = state.layout().ledgers().stream()
                .map(code -> new LedgerBackup(source, code))
                .toList();
        long completePosition =
                mapper.mapItems(known, LedgerBackup::findEndPosition).stream().reduce(state.position(), Math::min);
        position = completePosition;
        int firstAbsentIndex = mapper.mapItems(known, ledger -> ledger.existsAt(completePosition))
                .indexOf(false);
        ledgers = firstAbsentIndex < 0 ? known : known.subList(0, firstAbsentIndex);
        if (ledgers.isEmpty()) {
            throw new IllegalArgumentException("the archive has no complete position yet");
        }
    }

    /** Returns the last position through which the archive has every operation, with its outcome, ledgers and principal. */
    public long getPosition() {
        return position;
    }

    /** Returns the text of cluster.toml, which may also list ledgers that were added after the position. */
    public String getConfiguration() {
        return state.configuration();
    }

    /** Returns the number of ledgers that exist at the position. */
    public int getLedgerCount() {
        return ledgers.size();
    }

    /**
     * Makes target sufficient for the new cluster to start, and returns the batch time at the position. Its nodes find this
     * backup by sourceUrl and sourceId, and read the newest records in pieces of about pieceBytes.
     */
    public long copyImages(Archive target, int pieceBytes, String sourceUrl, UUID sourceId) {
        List<LedgerBackup.CopiedSnapshot> snapshots =
                mapper.mapItems(ledgers, ledger -> ledger.startImage(target, position, pieceBytes));
        List<LongSupplier> recordCopies = snapshots.stream()
                .flatMap(snapshot -> snapshot.recordCopies().stream())
                .toList();
        long timeMillis = Collections.max(mapper.mapItems(recordCopies, LongSupplier::getAsLong));
        List<RestoreSource.LedgerExtent> inherited =
                snapshots.stream().map(LedgerBackup.CopiedSnapshot::inherited).toList();
        new RestoreSource(sourceUrl, sourceId, position, inherited, false).write(target);
        StateArchiver.writeRestoredState(target, state.tokens().retainLedgers(ledgers.size()), timeMillis);
        return timeMillis;
    }

    private static <T, R> List<R> mapSerially(List<T> items, Function<T, R> function) {
        return items.stream().map(function).toList();
    }
}
