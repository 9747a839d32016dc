package com.hexmoor.server.backup;

import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.objects.ObjectSource;
import com.hexmoor.server.objects.Reconciler;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.objects.tree.UploadedPositions;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.schema.Manifest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last complete position of a backup, and makes a target store sufficient for a cluster that starts there.
 *
 * <p>Invariant: an object that is unreadable, or referenced and missing, ends no history silently. Each one that lowers the position is
 * in damage, and {@link #attemptCopy} returns despite damage only with consent.
 */
public final class Restore {
    /**
     * The choices of one restore.
     *
     * @param acceptsDataLoss whether lost objects may lower the position
     * @param keepsTokens whether the manifest's tokens stay valid although one of them may have been revoked before the position
     * @param tailBytes the approximate size of the objects with the newest records
     */
    public record Options(
            boolean acceptsDataLoss,
            boolean keepsTokens,
            RestoreLimit limit,
            int tailBytes,
            ItemMapper mapper,
            ScratchSpace scratch) {}

    private record StartSegment(LedgerSource source, TreeEntry entry) {}

    private final Backup backup;
    private final Reconciler reconciler;
    private final Options options;
    private final ItemMapper mapper;
    private final Layout layout;
    private final List<LedgerSource> allLedgers;
    private final Set<String> damage = Collections.synchronizedSet(new TreeSet<>());
    private final boolean hasUnreadableTree;

    // Each loss lowers one of these limits.
    private long maxPosition;
    private int maxLedgerCount;

    private Restore(Backup backup, Archive target, Options options) {
        this.backup = backup;
        this.options = options;
        mapper = options.mapper();
        maxPosition = options.limit().position();
        reconciler = new Reconciler(
                target, backup.stores().stream().map(ObjectSource::ofStore).toList());
        layout = Manifests.decodeLayout(backup.manifest());
        allLedgers = loadLedgers(backup, mapper, damage::add);
        hasUnreadableTree = !damage.isEmpty();
        damage.addAll(backup.damage());
        // An added ledger without any root is left out, with those after it.
        maxLedgerCount = (int) allLedgers.stream()
                .takeWhile(ledger -> ledger.hasHistory() || !mayBeAdded(ledger.ledger()))
                .count();
    }

    /**
     * Copies each ledger's tree, its newest usable snapshot and the records after it. Throws IllegalArgumentException if no
     * position is complete, or if lost objects hide a later one and options do not accept that.
     */
    public static RestorePoint copyStartObjects(Backup backup, Archive target, Options options) {
        var restore = new Restore(backup, target, options);
        while (true) {
            try {
                RestorePoint point = restore.attemptCopy();
                // An earlier attempt may have written objects of a later position, which the new log would take for
                // evidence of its own rollback.
                restore.layout
                        .ledgers()
                        .forEach(code -> UploadedPositions.deleteObjectsAfter(target, code, point.position()));
                return point;
            } catch (LostHistoryException loss) {
                restore.lowerLimits(loss);
            }
        }
    }

    /** Returns whether backup may give a later position, newer tokens or a newer layout than point has. */
    public static boolean hasAdvanced(Backup backup, RestorePoint point, ItemMapper mapper) {
        return !backup.manifest().getTokens().equals(point.source().getTokens())
                || !backup.manifest().getLayout().equals(point.source().getLayout())
                || findReachablePosition(backup, mapper) > point.position();
    }

    /** Returns the position through which backup has a root of every ledger. No record is checked. */
    public static long findReachablePosition(Backup backup, ItemMapper mapper) {
        return loadLedgers(backup, mapper, _ -> {}).stream()
                .mapToLong(LedgerSource::getReachablePosition)
                .min()
                .orElse(0);
    }

    private static List<LedgerSource> loadLedgers(Backup backup, ItemMapper mapper, Consumer<String> onDamage) {
        List<String> codes = Manifests.decodeLayout(backup.manifest()).ledgers();
        return mapper.mapItems(codes, code -> LedgerSource.load(backup, codes.indexOf(code), code, onDamage));
    }

    private void lowerLimits(LostHistoryException loss) {
        damage.add(String.valueOf(loss.getMessage()));
        if (loss.lastPosition > 0) {
            maxPosition = loss.lastPosition;
        } else if (mayBeAdded(loss.ledger)) {
            maxLedgerCount = loss.ledger;
        } else {
            throw createFailure(loss.getMessage()
                    + "; the ledger has no usable snapshot, so no position is complete until that object is recovered");
        }
    }

    private IllegalArgumentException createFailure(String cause) {
        List<String> codes = damage.isEmpty() ? List.of() : backup.listUncopiedLedgers();
        if (!codes.isEmpty()) {
            return new IllegalArgumentException(cause + "; the objects of " + String.join(", ", codes)
                    + " were uploaded before archive_url changed or this store was emptied, and no replica has copied them all:"
                    + " copy the objects of the previous store to this one");
        }
        // A copied store has the id of its original, so no manifest tells in which of the two a root is.
        return new IllegalArgumentException(
                hasUnreadableTree
                        ? cause
                                + "; if a change of archive_url was in progress, each store has a part of the objects: copy"
                                + " those that the new store lacks from the previous one, and restore from the new one"
                        : cause);
    }

    private boolean mayBeAdded(int ledger) {
        return ledger > 0 && layout.version() > 0;
    }

    private RestorePoint attemptCopy() {
        List<LedgerSource> ledgers = allLedgers.subList(0, maxLedgerCount);
        var notes = new ArrayList<String>();
        long position = selectPosition(ledgers, notes);
        int firstAbsentIndex =
                mapper.mapItems(ledgers, ledger -> ledger.existsAt(position)).indexOf(false);
        if (position < options.limit().position() && options.limit().position() != Long.MAX_VALUE && damage.isEmpty()) {
            throw createFailure("--position is " + options.limit().position()
                    + ", but the archive is complete only through position " + position);
        }
        if (firstAbsentIndex == 0) {
            throw createFailure(Stream.concat(Stream.of("the archive has no complete position yet"), damage.stream())
                    .collect(Collectors.joining("; ")));
        }
        List<TreeTruncation.Result> results = mapper.mapItems(
                firstAbsentIndex < 0 ? ledgers : ledgers.subList(0, firstAbsentIndex),
                ledger -> new TreeTruncation(ledger, reconciler, position, options).writeTree());
        copyStartSegments(results);
        if (!damage.isEmpty() && !options.acceptsDataLoss()) {
            throw createFailure(String.join("; ", damage)
                    + "; recover the objects and try again, or give --accept-data-loss to restore position "
                    + position);
        }
        notes.addAll(0, damage);
        results.forEach(result -> notes.addAll(result.notes()));
        if (results.size() < allLedgers.size()) {
            notes.add("the ledgers " + layout.ledgers().subList(results.size(), allLedgers.size())
                    + " were added after the position, and are left out");
        }
        TokenTable tokens = selectTokens(results.size(), findTokenPosition(ledgers, position), notes);
        return new RestorePoint(
                backup.manifest(),
                tokens,
                position,
                results.stream()
                        .mapToLong(TreeTruncation.Result::timeMillis)
                        .max()
                        .orElseThrow(),
                results.stream().map(TreeTruncation.Result::tree).toList(),
                notes);
    }

    /** Adds to notes why the position is before the last one that the archive names. */
    private long selectPosition(List<LedgerSource> ledgers, List<String> notes) {
        long reachablePosition =
                ledgers.stream().mapToLong(LedgerSource::getReachablePosition).reduce(maxPosition, Math::min);
        // Only the gap in the other ledgers' records shows where a ledger without its first records was created.
        boolean hasLostCreation =
                allLedgers.stream().skip(ledgers.size()).limit(1).anyMatch(LedgerSource::hasHistory);
        long committedPosition = hasLostCreation
                ? 0
                : allLedgers.stream()
                        .mapToLong(LedgerSource::committedPosition)
                        .reduce(backup.manifest().getPosition(), Math::min);
        // The first operation after the time is checked too, because its record proves that no earlier one is missing.
        long laterPosition = options.limit().findFirstLaterPosition(ledgers, reachablePosition, mapper);
        long checkedPosition = Math.min(reachablePosition, laterPosition);
        PrefixEnd end = findPrefixEnd(ledgers, committedPosition, checkedPosition);
        long position = end == null ? Math.min(checkedPosition, laterPosition - 1) : end.position();
        if (laterPosition == 1) {
            throw createFailure("--at is before the first operation");
        }
        boolean isAtLimit = end == null && (position == options.limit().position() || position == laterPosition - 1);
        if (!isAtLimit && options.limit().timeMillis() != Long.MAX_VALUE) {
            notes.add("warning: the archive proves no operation after --at, so some before it may be lost");
        }
        if (!isAtLimit) {
            allLedgers.stream()
                    .flatMap(ledger -> ledger.streamLossesAfter(position))
                    .forEach(damage::add);
        }
        long lastKnownPosition = allLedgers.stream()
                .mapToLong(LedgerSource::getReachablePosition)
                .reduce(backup.manifest().getPosition(), Math::max);
        List<String> limitingCodes = ledgers.stream()
                .filter(ledger -> ledger.getReachablePosition() == position)
                .map(LedgerSource::getCode)
                .toList();
        String shortfall = "the old log reached at least position " + lastKnownPosition;
        if (end != null && end.isDamage()) {
            damage.add(end.cause());
        } else if (end != null) {
            notes.add(shortfall + ", but after position " + position + " " + end.cause());
        } else if (position < lastKnownPosition) {
            notes.add(
                    isAtLimit || limitingCodes.isEmpty()
                            ? shortfall
                            : shortfall + ", but the archived history of " + String.join(", ", limitingCodes)
                                    + " ends at position " + position);
        }
        return position;
    }

    /** Returns null if the records in (committedPosition, maxPosition] pass every check. */
    private @Nullable PrefixEnd findPrefixEnd(List<LedgerSource> ledgers, long committedPosition, long maxPosition) {
        long knownLedgersPosition =
                ledgers.size() == allLedgers.size() ? backup.manifest().getPosition() : 0;
        PrefixEnd end = PrefixCheck.findEnd(
                ledgers,
                Manifests.decodeTokens(backup.manifest()),
                committedPosition,
                maxPosition,
                knownLedgersPosition,
                mapper);
        PrefixEnd recomputedEnd =
                Recomputation.findEnd(backup, ledgers, end == null ? maxPosition : end.position(), options.scratch());
        return recomputedEnd == null ? end : recomputedEnd;
    }

    /** Returns the position through which revocations count. A chosen point drops later operations, but no later revocation. */
    private long findTokenPosition(List<LedgerSource> ledgers, long position) {
        return options.limit().equals(RestoreLimit.LATEST)
                ? position
                : ledgers.stream()
                        .mapToLong(LedgerSource::getReachablePosition)
                        .min()
                        .orElse(position);
    }

    /** The cursors tell that a token was revoked after the manifest, but not which one. */
    private TokenTable selectTokens(int ledgerCount, long position, List<String> notes) {
        Manifest manifest = backup.manifest();
        TokenTable tokens = Manifests.decodeTokens(manifest);
        if (position <= manifest.getPosition()) {
            return tokens.retainLedgers(ledgerCount);
        }
        String origin = "position " + manifest.getPosition()
                + (manifest.getTimeMillis() == 0 ? "" : " and time " + Instant.ofEpochMilli(manifest.getTimeMillis()));
        if (allLedgers.stream().anyMatch(ledger -> ledger.excludesRevocation(tokens, position))) {
            notes.add("the tokens are those of " + origin + "; create again every token that was created later");
        } else if (options.keepsTokens()) {
            notes.add(
                    "warning: the tokens are those of " + origin + "; revoke again every token that was revoked later");
        } else {
            notes.add("warning: every old token is revoked, because one may have been revoked after " + origin
                    + "; create new ones for the same principals, or restore again with --keep-tokens");
            return tokens.revokeAllTokens();
        }
        return tokens.retainLedgers(ledgerCount);
    }

    private void copyStartSegments(List<TreeTruncation.Result> results) {
        List<StartSegment> segments = results.stream()
                .flatMap(result ->
                        result.startSegments().stream().map(entry -> new StartSegment(result.source(), entry)))
                .toList();
        int lostIndex = mapper.mapItems(
                        segments,
                        segment -> reconciler.reconcileObject(
                                segment.entry.objects().getFirst()))
                .indexOf(Reconciler.Result.LOST);
        if (lostIndex >= 0) {
            StartSegment lost = segments.get(lostIndex);
            throw new LostHistoryException(
                    lost.source,
                    lost.entry.afterPosition(),
                    new CorruptDataException(
                            "archive object " + lost.entry.objects().getFirst().key() + " is missing or damaged"));
        }
    }
}
