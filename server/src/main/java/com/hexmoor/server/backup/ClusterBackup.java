package com.hexmoor.server.backup;

import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.ledger.archive.ArchivedSnapshot;
import com.hexmoor.server.ledger.archive.RestoreImage;
import com.hexmoor.server.ledger.archive.RestoreSource;
import com.hexmoor.server.ledger.history.ArchivedHistory;
import com.hexmoor.server.ledger.ids.ArchivedIdCheck;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.sequencer.archive.ArchivedState;
import com.hexmoor.server.sequencer.archive.RestoredState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The archive of a cluster, as the source of a restore. It is only read. Methods block, and throw ArchiveException. */
public final class ClusterBackup {
    /** Applies a blocking function to independent items, in parallel if it can, and returns the results in order. */
    public interface Mapper {
        <T, R> List<R> mapItems(List<T> items, Function<T, R> function);
    }

    /** Decides about a snapshot that needs a lost id file. Several threads may call it. */
    public interface LostIdHandler {
        /** Returns whether to use it anyway. If canRebuild, an older snapshot or the whole history gives the lost ids. */
        boolean acceptLoss(String key, boolean canRebuild);
    }

    private static final int SCAN_POSITION_COUNT = 1 << 20;

    private final Mapper mapper;
    private final ArchivedState state;
    private final long position;
    private final List<LedgerBackup> ledgers;
    private final List<String> damage = new ArrayList<>();
    private final List<String> limitingLedgers = new ArrayList<>();
    private final long lastKnownPosition;

    public ClusterBackup(Archive source) {
        this(source, ClusterBackup::mapSerially, List.of());
    }

    /** The position does not pass knownLosses, which earlier attempts have thrown, or the creation of a ledger whose first records are lost. */
    public ClusterBackup(Archive source, Mapper mapper, List<LostHistoryException> knownLosses) {
        this.mapper = mapper;
        state = ArchivedState.read(source, damage::add);
        List<String> codes = state.layout().ledgers();
        List<LedgerBackup> listed = mapper.mapItems(codes, code -> new LedgerBackup(source, codes.indexOf(code), code));
        List<ArchivedHistory.Extent> listedExtents = new ArrayList<>(mapper.mapItems(listed, LedgerBackup::findExtent));
        for (LostHistoryException loss : knownLosses) {
            if (loss.lastPosition == 0) {
                int index = codes.indexOf(loss.ledgerCode);
                listedExtents.set(
                        index,
                        new ArchivedHistory.Extent(
                                LogCursor.START, listedExtents.get(index).listedPosition(), loss.getMessage()));
            }
        }
        List<ArchivedHistory.Extent> extents = listedExtents.stream()
                .takeWhile(extent -> extent.end().position() > 0)
                .toList();
        List<LedgerBackup> known = listed.subList(0, extents.size());
        long completePosition =
                extents.stream().mapToLong(extent -> extent.end().position()).reduce(state.position(), Math::min);
        for (LostHistoryException loss : knownLosses.reversed()) {
            if (loss.lastPosition > 0 && loss.lastPosition < completePosition) {
                completePosition = loss.lastPosition;
                damage.add(String.valueOf(loss.getMessage()));
                limitingLedgers.add(loss.ledgerCode);
            }
        }
        long listedPosition = extents.stream()
                .mapToLong(ArchivedHistory.Extent::listedPosition)
                .reduce(state.position(), Math::min);
        position = known.size() == codes.size()
                ? completePosition
                : findPositionBeforeCreation(
                        source, known, listed.get(known.size()), listedExtents.get(known.size()), completePosition);
        lastKnownPosition = listedExtents.stream()
                .mapToLong(ArchivedHistory.Extent::listedPosition)
                .reduce(state.position(), Math::max);
        for (int index = 0; index < extents.size(); index++) {
            ArchivedHistory.Extent extent = extents.get(index);
            String code = state.layout().ledgers().get(index);
            if (extent.end().position() < listedPosition) {
                damage.add("ledger %s ends at position %d in place of %d, because %s"
                        .formatted(code, extent.end().position(), extent.listedPosition(), extent.damage()));
            }
            if (extent.end().position() == position) {
                limitingLedgers.add(code);
            }
        }
        checkRestoredPosition();
        int firstAbsentIndex =
                mapper.mapItems(known, ledger -> ledger.existsAt(position)).indexOf(false);
        ledgers = firstAbsentIndex < 0 ? known : known.subList(0, firstAbsentIndex);
        if (ledgers.isEmpty()) {
            throw new IllegalArgumentException("the archive has no complete position yet");
        }
    }

    /** The archive of a restored cluster had every record through restored_position before that cluster started. */
    private void checkRestoredPosition() {
        long restoredPosition = ClusterToml.parseUnvalidated(state.configuration(), ArchivedState.KEY)
                .settings()
                .getLong("restored_position", 0);
        if (position < restoredPosition) {
            damage.add("the old cluster was itself restored at position %d, but objects in %s are missing or damaged"
                    .formatted(
                            restoredPosition,
                            limitingLedgers.stream()
                                    .distinct()
                                    .map(RestoreImage::getRecordDirectory)
                                    .toList()));
        }
    }

    /**
     * emptyLedger follows known and has emptyExtent, so the restore must end before its creation. That is the first position
     * at which no earlier ledger has a record.
     */
    private long findPositionBeforeCreation(
            Archive source,
            List<LedgerBackup> known,
            LedgerBackup emptyLedger,
            ArchivedHistory.Extent emptyExtent,
            long maxPosition) {
        String code = state.layout().ledgers().get(known.size());
        String cause = "the archive has no history of ledger " + code
                + (emptyExtent.damage() != null
                        ? ": " + emptyExtent.damage()
                        : emptyLedger.hasUploadMarker ? "" : " yet");
        if (known.isEmpty() || state.layout().version() == 0) {
            throw new IllegalArgumentException(cause);
        }
        long creationBound = state.getCreationBound(known.size());
        if (creationBound == 0
                || emptyLedger.hasUploadMarker
                || emptyExtent.damage() != null
                || !ArchivedSnapshot.listSnapshots(source, code).isEmpty()) {
            damage.add(cause + ", and its objects may have been lost");
        }
        for (long afterPosition = creationBound; afterPosition < maxPosition; afterPosition += SCAN_POSITION_COUNT) {
            long startPosition = afterPosition;
            long endPosition = Math.min(maxPosition, afterPosition + SCAN_POSITION_COUNT);
            var positions = new BitSet();
            mapper.mapItems(known, ledger -> ledger.readPositions(startPosition, endPosition))
                    .forEach(positions::or);
            if (startPosition + positions.nextClearBit(0) < endPosition) {
                limitingLedgers.add(code);
                return startPosition + positions.nextClearBit(0);
            }
        }
        return maxPosition;
    }

    /** Returns about the position that a restore would reach, from the state and the names of the tails alone. */
    public static long estimatePosition(Archive archive) {
        ArchivedState state = ArchivedState.read(archive);
        List<String> codes = state.layout().ledgers();
        long position = state.position();
        for (int ledger = 0; ledger < codes.size(); ledger++) {
            long endPosition = new ArchivedHistory(archive, codes.get(ledger)).findVerifiedTailPosition();
            if (endPosition == 0) {
                endPosition = Math.max(
                        state.getCreationBound(ledger), new RestoreImage(archive, codes.get(ledger)).findEndPosition());
            }
            position = Math.min(position, endPosition);
        }
        return position;
    }

    /** Returns the codes of the ledgers that were added after the position. */
    public List<String> listOmittedLedgers() {
        return state.layout().ledgers().stream().skip(ledgers.size()).toList();
    }

    /**
     * Requests from old, by name, the inherited segments and id files that target lacks, because a damaged listing omits
     * objects. Returns the keys of the lost segments, and of at least one lost id file for each ledger that has any.
     * A key that ends with "/" is the id directory of a ledger whose inherited files no snapshot in target lists completely.
     */
    public static List<String> copyUnlistedObjects(RestoreSource source, Archive old, Archive target) {
        Stream<String> lostIdKeys = IntStream.range(0, source.ledgers().size())
                .mapToObj(ledger -> new InheritedIdFiles(source, ledger, old, target).copyMissingFiles())
                .flatMap(List::stream);
        Stream<String> lostSegmentKeys = source.ledgers().stream()
                .flatMap(ledger -> source.listMissingSegments(target, ledger).stream())
                .filter(key -> !RestoreSource.copyIfMissing(key, source.findLedger(key), old, target));
        return Stream.concat(lostIdKeys, lostSegmentKeys).toList();
    }

    /** Returns whether key, whose copy has failed, is an id file that no replica needs, or that it has rebuilt in target. */
    public static boolean recoverIdFile(String key, RestoreSource source, Archive old, Archive target) {
        if (!ArchivedIdCheck.isIdFile(key)) {
            return false;
        }
        var files = new InheritedIdFiles(source, source.findLedger(key), old, target);
        return files.isUnused(key) || files.rebuildFile(key);
    }

    /** Returns the number of accounts with which a ledger of the restored cluster starts. It follows {@link #copyImages}. */
    public static long countRestoredAccounts(Archive target, String ledgerCode) {
        return ChecksummedObjects.retryIfDamaged(new RestoreImage(target, ledgerCode)::countAccounts);
    }

    /** Returns the last position through which the archive has every operation, with its outcome, ledgers and principal. */
    public long getPosition() {
        return position;
    }

    /** Describes the missing and damaged objects without which the position or the tokens would be newer. */
    public List<String> listDamage() {
        return List.copyOf(damage);
    }

    /** Returns why the position is before the last one that any object names, or null if it is not. */
    public @Nullable String describeShortfall() {
        return position == lastKnownPosition
                ? null
                : "the old log reached at least position %d, but the archived %s at position %d"
                        .formatted(
                                lastKnownPosition,
                                limitingLedgers.isEmpty()
                                        ? "tokens and configuration end"
                                        : "history of " + String.join(", ", limitingLedgers) + " ends",
                                position);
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
        return copyImages(target, pieceBytes, sourceUrl, sourceId, (_, _) -> false);
    }

    public long copyImages(Archive target, int pieceBytes, String sourceUrl, UUID sourceId, LostIdHandler lostIds) {
        List<LedgerBackup.CopiedSnapshot> snapshots =
                mapper.mapItems(ledgers, ledger -> ledger.startImage(target, position, pieceBytes, sourceId, lostIds));
        List<LongSupplier> recordCopies = snapshots.stream()
                .flatMap(snapshot -> snapshot.recordCopies().stream())
                .toList();
        long timeMillis = Collections.max(mapper.mapItems(recordCopies, LongSupplier::getAsLong));
        List<RestoreSource.LedgerExtent> inherited =
                snapshots.stream().map(LedgerBackup.CopiedSnapshot::inherited).toList();
        new RestoreSource(sourceUrl, sourceId, position, inherited, false).write(target);
        RestoredState.writeTokens(
                target, state.tokens().retainLedgers(ledgers.size()), state.adminTokenHashes(), timeMillis);
        return timeMillis;
    }

    private static <T, R> List<R> mapSerially(List<T> items, Function<T, R> function) {
        return items.stream().map(function).toList();
    }
}
