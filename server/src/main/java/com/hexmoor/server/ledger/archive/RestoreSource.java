package com.hexmoor.server.ledger.archive;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.ledger.checkpoint.CommonCheckpoints;
import com.hexmoor.server.ledger.history.ArchivedHistory;
import com.hexmoor.server.objects.ArchiveCache;
import com.hexmoor.server.objects.ArchiveReceipts;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.ArchiveException;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The objects that a restored cluster inherits from the archive at url: the segments, id files and common checkpoints that
 * precede its start. Later objects of the old cluster can have the same keys as the new cluster's, so they are excluded.
 * Methods that take an archive block, and throw {@link ArchiveException}.
 *
 * @param isCopied whether the restored cluster's own archive has all of them
 */
public record RestoreSource(String url, UUID clusterId, long position, List<LedgerExtent> ledgers, boolean isCopied) {
    public static final String KEY = "cluster/restore-source";

    /** Nothing can derive this record again, so it is stored twice. */
    private static final List<String> COPY_KEYS = List.of(KEY, KEY + ".copy");

    private static final int COPY_ATTEMPT_COUNT = 4;

    private static final List<String> DIRECTORY_NAMES = List.of("history", "ids", "checkpoints");
    private static final Pattern INHERITABLE_PATH =
            Pattern.compile("ledgers/([^/]+)/(" + String.join("|", DIRECTORY_NAMES) + ")/.*");
    private static final Pattern NUMBERED_NAME = Pattern.compile("([0-9a-f]{16})(?:-([0-9a-f]{16}))?.*");

    /** A ledger inherits its first segmentCount segments, and the id files that end at or before idPosition. */
    public record LedgerExtent(String code, long segmentCount, long idPosition) {}

    /** Returns null if the cluster of archive was not restored, or if no copy is intact. */
    public static @Nullable RestoreSource read(Archive archive) {
        RestoreSource first = readCopy(archive, KEY);
        return first != null && first.isCopied ? first : selectLater(first, readCopy(archive, COPY_KEYS.getLast()));
    }

    /** Rewrites each lost or outdated copy from the other one, or from known, and returns the record if there is any. */
    public static @Nullable RestoreSource repair(Archive archive, @Nullable RestoreSource known) {
        RestoreSource intact = read(archive);
        RestoreSource source = selectLater(intact, known);
        // If only the responses are damaged, the copy that is left may be later than known.
        for (String key : intact == null ? List.of(KEY) : COPY_KEYS) {
            RestoreSource stored = readCopy(archive, key);
            if (source != null && (stored == null || (source.isCopied && !stored.isCopied))) {
                source.writeCopy(archive, key);
            }
        }
        return source;
    }

    /**
     * Copies the record of previousStore, unless target has one. It never changes isCopied in target, because replicas that
     * have read false there have skipped the inherited objects.
     */
    public static void copyRecordIfAbsent(Archive previousStore, Archive target) {
        RestoreSource source = read(target) == null ? read(previousStore) : null;
        if (source != null) {
            ChecksummedObjects.create(target, KEY, source.encode());
        }
    }

    private static @Nullable RestoreSource selectLater(@Nullable RestoreSource first, @Nullable RestoreSource second) {
        return first == null || (second != null && second.isCopied) ? second : first;
    }

    private static @Nullable RestoreSource readCopy(Archive archive, String key) {
        ByteReader in = ChecksummedObjects.read(archive, key);
        return in == null
                ? null
                : new RestoreSource(
                        in.readString(),
                        UUID.fromString(in.readString()),
                        in.readVarint(),
                        Stream.generate(() -> new LedgerExtent(in.readString(), in.readVarint(), in.readVarint()))
                                .limit(in.readCount())
                                .toList(),
                        in.readBoolean());
    }

    public void write(Archive target) {
        COPY_KEYS.forEach(key -> writeCopy(target, key));
    }

    private void writeCopy(Archive target, String key) {
        ChecksummedObjects.write(target, key, encode());
    }

    private ByteWriter encode() {
        ByteWriter out = new ByteWriter().writeString(url).writeString(clusterId.toString());
        out.writeVarint(position).writeVarint(ledgers.size());
        ledgers.forEach(ledger ->
                out.writeString(ledger.code).writeVarint(ledger.segmentCount).writeVarint(ledger.idPosition));
        return out.writeBoolean(isCopied);
    }

    /** Lazily lists the inherited objects in source. */
    public Stream<String> listKeys(Archive source) {
        return listMissingKeys(source, null);
    }

    /** Like {@link #listKeys}, without the objects that target has. */
    public Stream<String> listMissingKeys(Archive source, @Nullable Archive target) {
        return ledgers.stream()
                .flatMap(ledger -> DIRECTORY_NAMES.stream().map(name -> getDirectory(ledger, name)))
                .flatMap(directory -> listTree(source, directory, target))
                .filter(this::isInherited);
    }

    /**
     * Copies one inherited object of the ledger with that index, unless target has it intact, and reads it back. Returns false
     * if it stays damaged and nothing can derive it. Copies can run in parallel, and beside the restored cluster.
     */
    public static boolean copyObject(String key, int ledger, Archive source, Archive target) {
        try {
            if (target.getSize(key) == Archive.ABSENT) {
                if (InheritedObjects.isMisplaced(source, key, ledger)) {
                    return false;
                }
                target.create(key, ArchiveContent.of(ArchiveCache.openSequential(source, key)));
            }
            for (int attempt = 1; !InheritedObjects.isValid(target, key, ledger, source); attempt++) {
                if (attempt == COPY_ATTEMPT_COUNT) {
                    if (InheritedObjects.isRequired(key)) {
                        return false;
                    }
                    target.delete(key);
                    break;
                }
                if (InheritedObjects.isValid(source, key, ledger, source)) {
                    target.replace(key, ArchiveContent.of(ArchiveCache.openSequential(source, key)));
                    if (InheritedObjects.isMisplaced(target, key, ledger)) {
                        // An earlier attempt has copied the receipts of a misplaced segment.
                        ArchiveReceipts.replaceReceipts(key, source, target);
                    }
                }
            }
            // An earlier attempt may have copied another key's receipts, which do not invalidate the right segment.
            if (key.endsWith(".segment")
                    && !ArchiveReceipts.listForeignHashes(target, key).isEmpty()
                    && ArchiveReceipts.findConfirmedHash(source, key) != null) {
                ArchiveReceipts.replaceReceipts(key, source, target);
            }
        } catch (ArchiveException failure) {
            // An old cluster that is still running deletes some of its common checkpoints.
            if (!key.endsWith(CommonCheckpoints.SUFFIX) || source.getSize(key) != Archive.ABSENT) {
                throw failure;
            }
        }
        return true;
    }

    /**
     * Copies an object that a listing of source may have omitted, a segment with its accompanying objects. Returns whether
     * target has it.
     */
    public static boolean copyIfMissing(String key, int ledger, Archive source, Archive target) {
        if (target.getSize(key) != Archive.ABSENT) {
            return true;
        }
        InheritedObjects.listAccompanyingKeys(key).stream()
                .filter(other -> source.getSize(other) != Archive.ABSENT)
                .forEach(other -> copyObject(other, ledger, source, target));
        return source.getSize(key) != Archive.ABSENT && copyObject(key, ledger, source, target);
    }

    /** Reads a segment or an id file, and returns whether it is damaged or misplaced. Returns false for the objects whose loss readers tolerate. */
    public static boolean isRequiredAndDamaged(Archive archive, String key, int ledger) {
        return InheritedObjects.isRequired(key) && !InheritedObjects.isValid(archive, key, ledger, archive);
    }

    /** Returns the index in ledgers of the owner of the inherited object at key. */
    public int findLedger(String key) {
        return ledgers.stream().map(LedgerExtent::code).toList().indexOf(key.split("/", 3)[1]);
    }

    /** Records in target that it needs no more objects of the old archive. */
    public void completeCopy(Archive target) {
        new RestoreSource(url, clusterId, position, ledgers, true).write(target);
    }

    /** Returns the keys of the inherited segments of ledger that are not in target. */
    public List<String> listMissingSegments(Archive target, LedgerExtent ledger) {
        Set<String> keys = listTree(target, getDirectory(ledger, "history"), null)
                .filter(key -> key.endsWith(".segment"))
                .collect(Collectors.toSet());
        return LongStream.range(0, ledger.segmentCount)
                .mapToObj(new ArchivedHistory(target, ledger.code)::getSegmentKey)
                .filter(key -> !keys.contains(key))
                .toList();
    }

    /** Returns false if no restored cluster inherits the object or the directory at path. */
    static boolean isInheritable(String path) {
        return INHERITABLE_PATH.matcher(path).matches();
    }

    /** Returns whether path is an inherited object, or a directory that may hold one. */
    public boolean isInherited(String path) {
        Matcher parts = INHERITABLE_PATH.matcher(path);
        String name = path.substring(path.lastIndexOf('/') + 1);
        return parts.matches()
                && ledgers.stream()
                        .anyMatch(ledger ->
                                ledger.code.equals(parts.group(1)) && isInherited(ledger, parts.group(2), name));
    }

    private boolean isInherited(LedgerExtent ledger, String directoryName, String name) {
        Matcher numbers = NUMBERED_NAME.matcher(name);
        if (!numbers.matches()) {
            return name.isEmpty();
        }
        long first = HexFormat.fromHexDigitsToLong(numbers.group(1));
        long last = numbers.group(2) == null ? first : HexFormat.fromHexDigitsToLong(numbers.group(2));
        return switch (directoryName) {
            case "history" -> first < ledger.segmentCount;
            case "ids" -> last <= ledger.idPosition;
            default -> first <= position && name.endsWith(CommonCheckpoints.SUFFIX);
        };
    }

    private static String getDirectory(LedgerExtent ledger, String name) {
        return "ledgers/" + ledger.code + "/" + name + "/";
    }

    private static Stream<String> listTree(Archive archive, String directory, @Nullable Archive excluded) {
        Set<String> excludedNames =
                excluded == null ? Set.of() : Set.copyOf(excluded.list(directory, "", Integer.MAX_VALUE));
        return archive.list(directory, "", Integer.MAX_VALUE).stream()
                .filter(name -> name.endsWith("/") || !excludedNames.contains(name))
                .flatMap(name -> name.endsWith("/")
                        ? listTree(archive, directory + name, excluded)
                        : Stream.of(directory + name));
    }
}
