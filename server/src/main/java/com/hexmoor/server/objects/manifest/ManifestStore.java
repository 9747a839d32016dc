package com.hexmoor.server.objects.manifest;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.objects.Sha256;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.schema.Manifest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the manifests in a cluster's directory. An object starts with a <em>header</em>, by which a replica recognizes it
 * without reading the tokens: the manifest's hash, and its branch. A fence keeps the branch, so that the replicas upload their last
 * records. Methods that take a store block, and throw ArchiveException.
 */
public final class ManifestStore {
    public static final String DIRECTORY = "manifests/";

    /** A second copy of a recent manifest. A delayed write can move it back. */
    public static final String HINT_KEY = "manifest-hint";

    /** Running sequencers change this object three times in each archive_interval_millis, even without traffic. */
    public static final String HEARTBEAT_KEY = "heartbeat";

    private static final int HEADER_BYTES = Sha256.BYTE_COUNT + Long.BYTES;
    private static final int READ_ATTEMPT_COUNT = 3;
    private static final Pattern NAME = Pattern.compile("[0-7][0-9a-f]{15}");

    /** The highest number in a store, and the newest intact manifest if there is one. */
    public record Head(long number, @Nullable Manifest manifest) {
        public boolean isDamaged() {
            return manifest == null || manifest.getNumber() != number;
        }
    }

    private ManifestStore() {}

    public static String formatKey(long number) {
        return DIRECTORY + HexFormat.of().toHexDigits(number);
    }

    /** Returns null if store has no manifest. The listing covers a stale hint, and the probes cover a damaged listing. */
    public static @Nullable Head findHead(Archive store) {
        Manifest hint = readHint(store);
        long hintNumber = hint == null ? 0 : hint.getNumber();
        var numbers = new TreeSet<>(listNumbers(store));
        numbers.add(hintNumber);
        while (numbers.last() > hintNumber && !hasManifest(store, numbers.last())) {
            numbers.removeLast();
        }
        while (hasManifest(store, numbers.last() + 1)) {
            numbers.add(numbers.last() + 1);
        }
        for (long number : numbers.tailSet(hintNumber, true).reversed()) {
            Manifest manifest = number == 0 ? null : readManifest(store, number);
            if (manifest != null) {
                return new Head(numbers.last(), manifest);
            }
        }
        return numbers.last() == 0 ? null : new Head(numbers.last(), hint);
    }

    /** Returns the numbers in a listing, in ascending order. */
    public static List<Long> listNumbers(Archive store) {
        return store.listConfirmed(DIRECTORY).stream()
                .filter(NAME.asMatchPredicate())
                .map(HexFormat::fromHexDigitsToLong)
                .toList();
    }

    /** Returns whether the object of number exists, intact or not. */
    public static boolean hasManifest(Archive store, long number) {
        return store.getSize(formatKey(number)) != Archive.ABSENT;
    }

    /** Returns null if the object of number is missing or damaged, or has another manifest. */
    public static @Nullable Manifest readManifest(Archive store, long number) {
        Manifest manifest = readObject(store, formatKey(number));
        return manifest != null && manifest.getNumber() == number ? manifest : null;
    }

    /** Returns whether the header of number has hash. */
    static boolean hasHash(Archive store, long number, Sha256 hash) {
        return matchesHeader(
                store,
                number,
                header -> Arrays.equals(
                        Arrays.copyOf(header, Sha256.BYTE_COUNT), hash.bytes().toByteArray()));
    }

    /** Returns whether the header of number is that of a manifest which branchId has committed. */
    static boolean hasBranch(Archive store, long number, long branchId) {
        return matchesHeader(store, number, header -> Bytes.getLong(header, Sha256.BYTE_COUNT) == branchId);
    }

    /** Returns whether number is a fence that directly follows the manifest with parentHash. */
    static boolean hasFenceAfter(Archive store, long number, Sha256 parentHash) {
        Manifest manifest = readManifest(store, number);
        return manifest != null
                && Manifests.isFence(manifest)
                && manifest.getParentHash().equals(parentHash.bytes());
    }

    /** Returns null if the hint is missing or damaged. */
    public static @Nullable Manifest readHint(Archive store) {
        return readObject(store, HINT_KEY);
    }

    /** Creates manifest unless its number is taken, and returns whether store has it now. If so, it also becomes the hint. */
    public static boolean publish(Archive store, Manifest manifest) {
        ChecksummedObjects.create(store, formatKey(manifest.getNumber()), encodePayload(manifest));
        if (!manifest.equals(readManifest(store, manifest.getNumber()))) {
            return false;
        }
        ChecksummedObjects.write(store, HINT_KEY, encodePayload(manifest));
        return true;
    }

    /**
     * Stops the log that publishes to store, by taking its next number. Returns the fence, which has the content of the newest intact
     * manifest. If store is fenced already, that fence may name another successor. Throws CorruptDataException without an intact manifest.
     */
    public static Manifest writeFence(Archive store, UUID successorClusterId) {
        Manifest fence = publishFence(store, successorClusterId);
        FenceObjects.writeNotice(store, fence.getSuccessorClusterId());
        return fence;
    }

    private static Manifest publishFence(Archive store, UUID successorClusterId) {
        while (true) {
            Head head = findHead(store);
            Manifest last = head == null ? null : head.manifest;
            if (head == null || last == null) {
                throw new CorruptDataException("the archive has no intact manifest in " + DIRECTORY);
            }
            if (Manifests.isFence(last)) {
                return last;
            }
            Manifest fence = last.toBuilder()
                    .setNumber(head.number + 1)
                    .setParentHash(Manifests.computeHash(last).bytes())
                    .setSuccessorClusterId(successorClusterId.toString())
                    .build();
            if (publish(store, fence)) {
                return fence;
            }
            if (readManifest(store, fence.getNumber()) == null) {
                throw new CorruptDataException(
                        "archive object " + formatKey(fence.getNumber()) + " cannot be read back");
            }
        }
    }

    /** No checksum covers a partial read, so a damaged response looks like a mismatch. */
    private static boolean matchesHeader(Archive store, long number, Predicate<byte[]> isExpected) {
        var header = new byte[HEADER_BYTES];
        try {
            for (int attempt = 0; attempt < READ_ATTEMPT_COUNT; attempt++) {
                store.read(formatKey(number), ChecksummedBlock.HEADER_BYTES, header, 0, HEADER_BYTES);
                if (isExpected.test(header)) {
                    return true;
                }
            }
        } catch (ArchiveException failure) {
            ArchiveException.rethrowIfUnavailable(failure);
        }
        return false;
    }

    private static ByteWriter encodePayload(Manifest manifest) {
        byte[] bytes = manifest.toByteArray();
        return new ByteWriter()
                .writeBytes(Sha256.compute(bytes).bytes().toByteArray(), 0, Sha256.BYTE_COUNT)
                .writeLong(manifest.getBranchId())
                .writeBytes(bytes, 0, bytes.length);
    }

    private static @Nullable Manifest readObject(Archive store, String key) {
        ByteReader payload = ChecksummedObjects.read(store, key);
        if (payload == null) {
            return null;
        }
        try {
            payload.skip(HEADER_BYTES);
            return SchemaMessages.parseBody(Manifest.parser(), payload);
        } catch (MalformedDataException otherObject) {
            return null;
        }
    }
}
