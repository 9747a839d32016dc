package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.ArchiveCache;
import com.hexmoor.server.objects.ArchiveReceipts;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The history of one ledger in the archive: its segments, and the tails that hold the decided records after them. It needs
 * no replica. Methods block, and throw {@link ArchiveException} or {@link CorruptDataException}.
 *
 * <pre>
 * ledgers/CODE/history/NUMBER_DIVIDED_BY_4096/NUMBER.segment, .segment.receipt, .marks and .summary
 * ledgers/CODE/tails/AFTER_POSITION-LAST_POSITION
 * ledgers/CODE/end-position
 * cluster/archived-ledgers/CODE
 * </pre>
 */
public final class ArchivedHistory {
    private static final int DIRECTORY_SHIFT = 12;
    private static final int DIGIT_COUNT = 16;
    private static final int LIST_PAGE_NAMES = 1000;
    private static final int MAX_LISTING_COUNT = 50;
    private static final Pattern SEGMENT_NAME =
            Pattern.compile("[0-9a-f]{16}" + Pattern.quote(HistoryFormat.SEGMENT_SUFFIX));
    private static final Pattern TAIL_NAME = Pattern.compile("[0-9a-f]{16}-[0-9a-f]{16}");

    /** An object with the records in (afterPosition, lastPosition], which end with a mark at lastPosition. */
    record Tail(long afterPosition, long lastPosition) {}

    /**
     * The archive holds every record through end, and has or had objects that reach listedPosition.
     *
     * @param damage why end is before listedPosition, or null if it is not
     */
    public record Extent(
            LogCursor end, long listedPosition, @Nullable String damage) {}

    final Archive objects;

    private final String ledgerCode;
    private final String segmentDirectory;
    private final String tailDirectory;
    private final String endPositionKey;

    // The state of readRecords.
    private long segmentCount = -1;
    private long segmentsEndPosition;
    /** The key of an unreadable segment after segmentsEndPosition. */
    private @Nullable String unreadableLastKey;

    private @Nullable Segment segment;

    public ArchivedHistory(Archive objects, String ledgerCode) {
        this.objects = objects;
        this.ledgerCode = ledgerCode;
        segmentDirectory = "ledgers/" + ledgerCode + "/history/";
        tailDirectory = "ledgers/" + ledgerCode + "/tails/";
        endPositionKey = "ledgers/" + ledgerCode + "/end-position";
    }

    /** Creates a reader of the same history for another thread, without listing the segments again. */
    public ArchivedHistory(ArchivedHistory other) {
        objects = other.objects;
        ledgerCode = other.ledgerCode;
        segmentDirectory = other.segmentDirectory;
        tailDirectory = other.tailDirectory;
        endPositionKey = other.endPositionKey;
        segmentCount = other.segmentCount;
        segmentsEndPosition = other.segmentsEndPosition;
    }

    /** Returns the highest position in the name of any ledger's tail, or 0. */
    public static long findLastTailPosition(Archive objects) {
        return listLedgerCodes(objects).stream()
                .mapToLong(code -> new ArchivedHistory(objects, code).findLastTailPosition())
                .reduce(0, Math::max);
    }

    public static List<String> listLedgerCodes(Archive objects) {
        return objects.list("ledgers/", "", Integer.MAX_VALUE).stream()
                .filter(name -> name.endsWith("/"))
                .map(name -> name.substring(0, name.length() - 1))
                .toList();
    }

    /**
     * Returns the last record of the last readable segment, and the newest of the last intact tail that has any. It omits the
     * tails that end at or before afterPosition.
     */
    public List<ArchivedRecord> listLastRecords(long afterPosition) {
        var records = new ArrayList<ArchivedRecord>();
        // One damaged listing must not hide a tail.
        Stream.generate(this::listTails)
                .limit(2)
                .flatMap(List::stream)
                .filter(tail -> tail.lastPosition > afterPosition)
                .distinct()
                .sorted(Comparator.comparingLong(Tail::lastPosition).reversed())
                .map(this::readNewestRecord)
                .filter(Objects::nonNull)
                .findFirst()
                .ifPresent(records::add);
        findSegments();
        SegmentRange last = segmentCount == 0 ? null : findRange(segmentCount - 1);
        if (last != null) {
            records.add(new ArchivedRecord(getSegmentKey(last.number()), last.lastPosition(), last.lastTimeMillis()));
        }
        return records;
    }

    /** Returns null if tail is unreadable, or has only marks. */
    private @Nullable ArchivedRecord readNewestRecord(Tail tail) {
        ByteReader in = readTail(tail);
        if (in == null) {
            return null;
        }
        String key = getKey(tail);
        ArchivedRecord newest = null;
        var record = new HistoryRecord();
        for (int offset = in.getOffset(); offset < in.getArray().length; ) {
            offset = record.parse(in.getArray(), offset);
            if (!record.isMark() && (newest == null || record.timeMillis >= newest.timeMillis())) {
                newest = new ArchivedRecord(key, record.position, record.timeMillis);
            }
        }
        return newest;
    }

    /** Returns the highest position in the name of a tail, or 0. */
    public long findLastTailPosition() {
        return getLastPosition(listTails());
    }

    /** Like {@link #findLastTailPosition()}, but one damaged listing can neither raise nor lower the result. */
    public long findVerifiedTailPosition() {
        return Stream.generate(() -> listTailsWithVerifiedTail(
                        tails -> tails.stream().max(Comparator.comparingLong(Tail::lastPosition))))
                .limit(2)
                .mapToLong(ArchivedHistory::getLastPosition)
                .reduce(0, Math::max);
    }

    /** Returns the lowest number among the segments in fileNames. */
    public static OptionalLong findFirstSegment(Stream<String> fileNames) {
        return fileNames
                .filter(SEGMENT_NAME.asMatchPredicate())
                .mapToLong(name -> parseNumber(name, 0))
                .min();
    }

    /** Reads the segment at key, and throws CorruptDataException unless it is intact, final and has its key's number. */
    public static void verifySegment(Archive objects, String key) {
        try (DiskFile file = ArchiveCache.openSequential(objects, key)) {
            SegmentFooter.read(file, key, parseNumber(key, key.lastIndexOf('/') + 1))
                    .requireDecided(key);
            Segment.verifyCopy(file, key);
        }
    }

    /**
     * Throws CorruptDataException if the segment at key is intact, but is not the one on which two replicas agreed, as when it
     * is another ledger's. The checksums of its blocks locate any other damage.
     */
    public static void verifySegmentIdentity(Archive objects, String key) {
        if (ArchiveReceipts.contradictsConfirmedHash(objects, key)) {
            try {
                verifySegment(objects, key);
            } catch (CorruptDataException damage) {
                return;
            }
            throw new CorruptDataException("archive object " + key + " differs from its confirmed receipt");
        }
    }

    /**
     * Returns the last log cursor through which the archive holds every record of the ledger, with its outcome. Its checksum
     * is 0 if only a segment reaches it.
     */
    public LogCursor findEnd() {
        return findExtent(0).end();
    }

    /**
     * A running cluster replaces tails meanwhile, so neither a listing nor a missing tail is final until it repeats.
     *
     * @param knownPosition the caller has the records through this position from other objects
     */
    public Extent findExtent(long knownPosition) {
        // It is written after the objects that reach it, so it is read before they are listed.
        long recordedPosition = readEndPosition();
        var marks = new HashMap<Tail, LogCursor>();
        List<Tail> previousTails = null;
        for (int count = 0; count < MAX_LISTING_COUNT; count++) {
            // Tails are deleted after their segments are uploaded, so they are listed first.
            List<Tail> tails = listTails();
            findSegments();
            Extent extent = readExtent(tails, marks, Math.max(knownPosition, segmentsEndPosition), recordedPosition);
            // One listing of a directory can miss both a tail and its replacement.
            if (previousTails != null
                    && (tails.equals(previousTails)
                            || (extent.damage == null && extent.end.position() >= getLastPosition(previousTails)))) {
                return extent;
            }
            previousTails = tails;
        }
        throw createListingFailure();
    }

    /** Records that the archive has reached position, which distinguishes a lost last object from a late upload. */
    void recordEndPosition(long position) {
        if (position > readEndPosition()) {
            ChecksummedObjects.write(objects, endPositionKey, new ByteWriter().writeVarint(position));
        }
    }

    /** Records outside the ledger's prefix that it has history there, which distinguishes a lost prefix from a new ledger. */
    void createUploadMarker() {
        if (!hasUploadMarker()) {
            ChecksummedObjects.write(objects, getUploadMarkerKey(), new ByteWriter().writeString(ledgerCode));
        }
    }

    public boolean hasUploadMarker() {
        return objects.getSize(getUploadMarkerKey()) != Archive.ABSENT;
    }

    private String getUploadMarkerKey() {
        return "cluster/archived-ledgers/" + ledgerCode;
    }

    /** Returns 0 if the record is missing or damaged. */
    private long readEndPosition() {
        ByteReader stored = ChecksummedObjects.read(objects, endPositionKey);
        return stored == null ? 0 : stored.readVarint();
    }

    /** Finds the longest chain of intact tails. marks has the last mark of each tail that was read before. */
    private Extent readExtent(List<Tail> tails, Map<Tail, LogCursor> marks, long startPosition, long recordedPosition) {
        var candidates = new ArrayList<>(tails);
        var unreadableKeys = new ArrayList<String>();
        LogCursor end = startPosition == 0 ? LogCursor.START : new LogCursor(startPosition, 0);
        for (List<Tail> chain = selectChain(candidates, end.position());
                !chain.isEmpty();
                chain = selectChain(candidates, end.position())) {
            Tail tail = chain.getFirst();
            candidates.remove(tail);
            LogCursor mark = marks.computeIfAbsent(tail, this::readLastMark);
            if (mark == null) {
                unreadableKeys.add(getKey(tail));
            } else {
                end = mark;
            }
        }
        long listedPosition = Math.max(Math.max(startPosition, recordedPosition), getLastPosition(tails));
        if (unreadableLastKey != null && end.position() == segmentsEndPosition) {
            unreadableKeys.add(unreadableLastKey);
            listedPosition = Math.max(listedPosition, segmentsEndPosition + 1);
        }
        String cause = unreadableKeys.isEmpty()
                ? "no object in " + tailDirectory + " or " + segmentDirectory + " follows position " + end.position()
                : "the archive objects " + unreadableKeys + " are missing or damaged";
        return new Extent(end, listedPosition, end.position() < listedPosition ? cause : null);
    }

    private @Nullable LogCursor readLastMark(Tail tail) {
        ByteReader records = readTail(tail);
        return records == null ? null : parseLastMark(records);
    }

    /** Returns null if the object is missing, damaged or another ledger's, or ends elsewhere than its name says. */
    @Nullable
    ByteReader readTail(Tail tail) {
        ByteReader records = ChecksummedObjects.read(objects, getKey(tail));
        return records != null
                        && OwnerMark.verifyMark(ledgerCode, records)
                        && parseLastMark(records).position() == tail.lastPosition
                ? records
                : null;
    }

    private static LogCursor parseLastMark(ByteReader records) {
        var mark = new HistoryRecord();
        mark.parse(records.getArray(), records.getArray().length - HistoryRecord.MARK_BYTES);
        return mark.getCursor();
    }

    private static long getLastPosition(List<Tail> tails) {
        return tails.stream().mapToLong(Tail::lastPosition).reduce(0, Math::max);
    }

    private ArchiveException createListingFailure() {
        return new ArchiveException(
                ArchiveException.Kind.UNAVAILABLE,
                tailDirectory,
                new IllegalStateException(
                        "a tail was unreadable or replaced after each of " + MAX_LISTING_COUNT + " listings"));
    }

    /**
     * Appends about maxBytes of the records after afterPosition to out, in the format of {@link History#fetchAfter} with
     * id results, and returns the position that they reach. They end with through, or with a mark whose checksum is 0. For one thread.
     *
     * @param through a cursor that is not after {@link #findEnd()}
     */
    public long readRecords(long afterPosition, LogCursor through, int maxBytes, ByteWriter out) {
        if (segmentCount < 0) {
            findSegments();
        }
        long reachedPosition = afterPosition;
        if (afterPosition < through.position()) {
            reachedPosition = afterPosition < segmentsEndPosition
                    ? copySealedRecords(afterPosition, through.position(), maxBytes, out)
                    : copyTailRecords(afterPosition, through.position(), out);
        }
        LogCursor mark = reachedPosition < through.position() ? new LogCursor(reachedPosition, 0) : through;
        HistoryRecord.encodeMark(mark, out);
        return mark.position();
    }

    /** Returns the number of segments that end at or before throughPosition. */
    public long countSegments(long throughPosition) {
        findSegments();
        return findSegment(throughPosition + 1);
    }

    /** Returns whether no segment before the last is missing. It lists all of them. */
    public boolean hasAllSegments() {
        findSegments();
        return segmentCount
                == listNames(segmentDirectory).stream()
                        .filter(name -> name.endsWith("/"))
                        .flatMap(subdirectory -> listNames(segmentDirectory + subdirectory).stream())
                        .filter(name -> SEGMENT_NAME.matcher(name).matches() && parseNumber(name, 0) < segmentCount)
                        .count();
    }

    /** Returns, in order, the positions between afterPosition and beforePosition at which a segment ends. */
    public List<Long> listSegmentEnds(long afterPosition, long beforePosition) {
        return LongStream.range(countSegments(afterPosition), segmentCount)
                .map(this::findSegmentEnd)
                .filter(position -> position > afterPosition)
                .distinct()
                .takeWhile(position -> position < beforePosition)
                .boxed()
                .toList();
    }

    /** Returns the keys of those among the first maxSegmentCount segments that hold any of positions. */
    public List<String> listSegmentKeys(NavigableSet<Long> positions, long maxSegmentCount) {
        var keys = new ArrayList<String>();
        long number = 0;
        for (Long next = positions.higher(0L);
                next != null;
                next = positions.higher(readRange(number++).lastPosition())) {
            long position = next;
            number = SegmentRange.findFirst(
                    number, maxSegmentCount, this::readRange, range -> range.lastPosition() >= position);
            if (number == maxSegmentCount) {
                break;
            }
            keys.add(getKey(number, HistoryFormat.SEGMENT_SUFFIX));
        }
        return keys;
    }

    public String getSegmentKey(long number) {
        return getKey(number, HistoryFormat.SEGMENT_SUFFIX);
    }

    /** Returns how many consecutive segments from fromNumber on one listing shows with their receipts. */
    long countListedSegments(long fromNumber) {
        String prefix = getKey(fromNumber, "");
        String directory = getSegmentDirectory(fromNumber);
        Set<String> names = Set.copyOf(objects.list(directory, prefix.substring(directory.length()), LIST_PAGE_NAMES));
        return LongStream.iterate(fromNumber, number -> number + 1)
                .mapToObj(number -> HistoryFormat.getFileName(number, HistoryFormat.SEGMENT_SUFFIX))
                .takeWhile(name -> names.contains(name) && names.contains(name + ArchiveReceipts.RECEIPT_SUFFIX))
                .count();
    }

    /** Returns whether a listing from segment number needs the archive from which this cluster was restored. */
    boolean isListingInherited(long number) {
        return objects.isInherited(getSegmentDirectory(number));
    }

    private String getSegmentDirectory(long number) {
        return segmentDirectory + HexFormat.of().toHexDigits(number >>> DIRECTORY_SHIFT, 8) + "/";
    }

    String getKey(long number, String suffix) {
        return getSegmentDirectory(number) + HistoryFormat.getFileName(number, suffix);
    }

    String getKey(Tail tail) {
        return tailDirectory + HexFormat.of().toHexDigits(tail.afterPosition) + "-"
                + HexFormat.of().toHexDigits(tail.lastPosition);
    }

    /** Returns the tails by afterPosition and then by lastPosition. They may overlap. */
    List<Tail> listTails() {
        return listNames(tailDirectory).stream()
                .filter(TAIL_NAME.asMatchPredicate())
                .map(name -> new Tail(parseNumber(name, 0), parseNumber(name, DIGIT_COUNT + 1)))
                .toList();
    }

    /** Like {@link #listTails}, but the last of the chain from afterPosition exists. A listed name has no checksum. */
    List<Tail> listTailsWithVerifiedEnd(long afterPosition) {
        return listTailsWithVerifiedTail(
                tails -> selectChain(tails, afterPosition).reversed().stream().findFirst());
    }

    /** Lists the tails again while the one that selectTail returns does not exist. */
    private List<Tail> listTailsWithVerifiedTail(Function<List<Tail>, Optional<Tail>> selectTail) {
        for (int count = 0; count < MAX_LISTING_COUNT; count++) {
            List<Tail> tails = listTails();
            Optional<Tail> selected = selectTail.apply(tails);
            if (selected.isEmpty() || objects.getSize(getKey(selected.get())) != Archive.ABSENT) {
                return tails;
            }
        }
        throw createListingFailure();
    }

    /**
     * Returns the fewest of the sorted tails that reach furthest from afterPosition without a gap. That may be one which
     * ends at afterPosition, and adds only its mark.
     */
    static List<Tail> selectChain(List<Tail> tails, long afterPosition) {
        var chain = new ArrayList<Tail>();
        long previousEnd = afterPosition;
        long end = afterPosition;
        for (Tail tail : tails) {
            if (tail.afterPosition <= end
                    && (tail.lastPosition > end || (tail.lastPosition == end && chain.isEmpty()))) {
                if (!chain.isEmpty() && tail.afterPosition <= previousEnd) {
                    chain.removeLast();
                } else {
                    previousEnd = end;
                }
                chain.add(tail);
                end = tail.lastPosition;
            }
        }
        return chain;
    }

    private void findSegments() {
        findLastListedSegment();
        if (unreadableLastKey != null) {
            // The damage may have been in the listing.
            findLastListedSegment();
        }
    }

    private void findLastListedSegment() {
        var triedNames = new ArrayList<String>();
        SegmentRange last = listNames(segmentDirectory).reversed().stream()
                .filter(name -> name.endsWith("/"))
                .flatMap(subdirectory -> listNames(segmentDirectory + subdirectory).reversed().stream())
                .filter(SEGMENT_NAME.asMatchPredicate())
                .peek(triedNames::add)
                .map(name -> findRange(parseNumber(name, 0)))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        segmentCount = last == null ? 0 : last.number() + 1;
        segmentsEndPosition = last == null ? 0 : last.lastPosition();
        unreadableLastKey = triedNames.size() > (last == null ? 0 : 1) ? getSegmentKey(segmentCount) : null;
    }

    /** Searches backward in growing steps, so that a recent position needs few reads. */
    private long findSegment(long position) {
        long low = segmentCount;
        for (long step = 1; low > 0 && findSegmentEnd(low - 1) >= position; step *= 2) {
            low = Math.max(0, low - step);
        }
        return SegmentRange.findFirst(
                low,
                segmentCount,
                number -> new SegmentRange(number, 0, findSegmentEnd(number), 0),
                range -> range.lastPosition() >= position);
    }

    /** An unreadable segment counts as ending where the next readable one starts. */
    private long findSegmentEnd(long number) {
        for (long next = number; next < segmentCount; next++) {
            SegmentRange range = findRange(next);
            if (range != null) {
                return next == number ? range.lastPosition() : range.afterPosition();
            }
        }
        return segmentsEndPosition;
    }

    /** Returns null if the segment is missing, or its footer is damaged. */
    @Nullable
    SegmentRange findRange(long number) {
        try {
            return readRange(number);
        } catch (CorruptDataException | ArchiveException failure) {
            ArchiveException.rethrowIfUnavailable(failure);
            return null;
        }
    }

    private SegmentRange readRange(long number) {
        String key = getKey(number, HistoryFormat.SEGMENT_SUFFIX);
        return ChecksummedObjects.retryIfDamaged(
                        () -> SegmentFooter.read(new ArchiveCache(objects, 1 << 10, 2).open(key), key, number))
                .range();
    }

    /** Reads a segment, or a tail that still has the records of a lost one. */
    private long copySealedRecords(long afterPosition, long throughPosition, int maxBytes, ByteWriter out) {
        try {
            return copySegmentRecords(afterPosition, throughPosition, maxBytes, out);
        } catch (CorruptDataException | ArchiveException failure) {
            ArchiveException.rethrowIfUnavailable(failure);
            ByteReader records = readAnyTail(listTailsAfter(afterPosition));
            if (records == null) {
                throw failure;
            }
            return copyRecords(records, afterPosition, throughPosition, out);
        }
    }

    /** Returns the tails that hold the position after afterPosition. */
    private List<Tail> listTailsAfter(long afterPosition) {
        return listTails().stream()
                .filter(tail -> tail.afterPosition <= afterPosition && afterPosition < tail.lastPosition)
                .toList();
    }

    private @Nullable ByteReader readAnyTail(List<Tail> tails) {
        return tails.reversed().stream()
                .map(this::readTail)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    private long copySegmentRecords(long afterPosition, long throughPosition, int maxBytes, ByteWriter out) {
        var records = new ByteWriter();
        long reachedPosition = ChecksummedObjects.retryIfDamaged(() -> {
            try {
                return copyBlocks(afterPosition, throughPosition, maxBytes, records.clear());
            } catch (CorruptDataException damage) {
                // The open segment caches the damaged response.
                segment = null;
                throw damage;
            }
        });
        out.writeBytes(records);
        return reachedPosition;
    }

    private long copyBlocks(long afterPosition, long throughPosition, int maxBytes, ByteWriter out) {
        if (segment == null || !segment.contains(afterPosition + 1)) {
            long number = segment != null && segment.contains(afterPosition)
                    ? segment.number() + 1
                    : findSegment(afterPosition + 1);
            String key = getKey(number, HistoryFormat.SEGMENT_SUFFIX);
            verifySegmentIdentity(objects, key);
            segment = Segment.open(ArchiveCache.openSequential(objects, key), key, number);
            if (!segment.contains(afterPosition + 1)) {
                throw new CorruptDataException("archive object " + key + " lacks position=" + (afterPosition + 1));
            }
        }
        var buffer = new ByteWriter();
        segment.readBlocks(segment.index().findBlock(afterPosition + 1), maxBytes / 2, buffer);
        var block = new RecordBlock(0);
        var record = new HistoryRecord();
        for (var in = new ByteReader().wrap(buffer.getArray(), 0, buffer.getLength()); in.hasRemaining(); ) {
            Segment.decodeBlock(in, block);
            for (int index = block.findIndex(afterPosition + 1), end = block.findIndex(throughPosition + 1);
                    index < end;
                    index++) {
                block.loadRecord(index, record);
                record.encodeWithIdResult(out);
            }
        }
        return block.getLastPosition();
    }

    private long copyTailRecords(long afterPosition, long throughPosition, ByteWriter out) {
        List<Tail> previousTails = null;
        for (int count = 0; count < MAX_LISTING_COUNT; count++) {
            List<Tail> tails = listTailsAfter(afterPosition);
            ByteReader in = readAnyTail(tails);
            if (in != null) {
                return copyRecords(in, afterPosition, throughPosition, out);
            }
            // A running cluster may have replaced the tail with a segment, or with a longer tail.
            findSegments();
            if (afterPosition < segmentsEndPosition) {
                return copySegmentRecords(afterPosition, throughPosition, 0, out);
            }
            if (tails.equals(previousTails)) {
                throw new CorruptDataException(
                        "no valid object in " + tailDirectory + " follows position=" + afterPosition);
            }
            previousTails = tails;
        }
        throw createListingFailure();
    }

    /** Appends the records and id results of in that are in the range, and returns the position at which in ends. */
    public static long copyRecords(ByteReader in, long afterPosition, long throughPosition, ByteWriter out) {
        var record = new HistoryRecord();
        for (int offset = in.getOffset(); offset < in.getArray().length; ) {
            offset = record.parse(in.getArray(), offset);
            if ((!record.isMark() || record.isIdResult())
                    && record.position > afterPosition
                    && record.position <= throughPosition) {
                record.encode(out);
            }
        }
        return record.position;
    }

    private List<String> listNames(String directory) {
        var names = new ArrayList<String>();
        List<String> page;
        do {
            page = objects.list(directory, names.isEmpty() ? "" : names.getLast(), LIST_PAGE_NAMES);
            names.addAll(page);
        } while (page.size() == LIST_PAGE_NAMES);
        return names;
    }

    private static long parseNumber(String name, int offset) {
        return HexFormat.fromHexDigitsToLong(name, offset, offset + DIGIT_COUNT);
    }
}
