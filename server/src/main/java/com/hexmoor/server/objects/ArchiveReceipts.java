package com.hexmoor.server.objects;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.DiskFile;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Uploads a file that every replica builds alike, and records in the archive that two of them agree on it.
 *
 * <p>The uploader writes the file's hash, its own name and KEY to KEY.receipt. Another key's receipt counts as absent.
 * A second node whose file has that hash reads the
 * object back, and confirms the receipt. An existing object is replaced only by a file on whose hash two nodes agree, so
 * one diverged or damaged replica cannot destroy it. A node whose file may repeat a sibling's error has no vote: it
 * uploads without its name, and confirms nothing.
 *
 * <p>Methods block, and throw {@link ArchiveException}.
 */
public final class ArchiveReceipts {
    public static final String RECEIPT_SUFFIX = ".receipt";

    /** A copy of a confirmed receipt. An uploader never writes it, so neither a late write nor a damaged read undoes it. */
    private static final String CONFIRMATION_SUFFIX = ".confirmation";

    /** The uploader of a receipt whose hash counts as no vote. */
    private static final String NO_VOTER = "";

    public enum State {
        /** No second node has confirmed an object yet. */
        PENDING,
        /** Two nodes agree on the file's hash, but the store returns another object even after its replacement. */
        OBJECT_MISMATCH,
        /** Two nodes agree on the file's hash, and one has read the object back. */
        CONFIRMED,
        /** Two nodes agree on another hash than the file's. */
        CONFLICT
    }

    /** Two CRCs with different polynomials, which run at memory speed. Replicas fail, but do not forge. */
    public record Hash(long size, long checksums) {
        public ByteWriter encode(ByteWriter out) {
            return out.writeVarint(size).writeLong(checksums);
        }

        public static Hash decode(ByteReader in) {
            return new Hash(in.readVarint(), in.readLong());
        }
    }

    /** key is null in the receipt of an earlier build. */
    private record Receipt(
            Hash hash,
            String uploaderId,
            boolean isConfirmed,
            @Nullable String key) {
        boolean namesAnotherKey(String expectedKey) {
            return key != null && !key.equals(expectedKey);
        }

        boolean hasVote() {
            return !uploaderId.equals(NO_VOTER);
        }
    }

    public static final class Hasher implements Archive.PieceConsumer {
        private final CRC32C high = new CRC32C();
        private final CRC32 low = new CRC32();
        private long size;

        @Override
        public void acceptPiece(long objectOffset, byte[] piece, int length) {
            high.update(piece, 0, length);
            low.update(piece, 0, length);
            size += length;
        }

        public Hash getHash() {
            return new Hash(size, high.getValue() << Integer.SIZE | low.getValue());
        }
    }

    private final Archive archive;
    private final String nodeId;

    public ArchiveReceipts(Archive archive, String nodeId) {
        this.archive = archive;
        this.nodeId = nodeId;
    }

    /** Takes this node's next step for file, and returns whether it is {@link State#CONFIRMED}. */
    public boolean archive(String key, DiskFile file, boolean mayUpload) {
        return advance(key, file, true, () -> mayUpload) == State.CONFIRMED;
    }

    /**
     * Takes this node's next step for file.
     *
     * @param hasVote is false while file may derive from a sibling's state
     * @param prepareUpload is called if no node with a vote has uploaded an equal file, and returns whether this one should
     */
    public State advance(String key, DiskFile file, boolean hasVote, BooleanSupplier prepareUpload) {
        return advance(key, file, hasVote, prepareUpload, () -> {});
    }

    /** Also runs onConfirmed if this call has confirmed the receipt. */
    public State advance(
            String key, DiskFile file, boolean hasVote, BooleanSupplier prepareUpload, Runnable onConfirmed) {
        Receipt receipt = readReceipt(key);
        if (receipt != null && receipt.isConfirmed) {
            return receipt.hash.equals(hashFile(key, file)) ? State.CONFIRMED : State.CONFLICT;
        }
        if (receipt != null && (!hasVote || receipt.uploaderId.equals(nodeId))) {
            return State.PENDING;
        }
        if (receipt != null && receipt.hasVote() && receipt.hash.equals(hashFile(key, file))) {
            if (restoreObject(key, file, receipt.hash)) {
                writeReceipt(key, new Receipt(receipt.hash, receipt.uploaderId, true, key));
                onConfirmed.run();
                return State.CONFIRMED;
            }
            return State.OBJECT_MISMATCH;
        } else if (prepareUpload.getAsBoolean()) {
            archive.create(key, ArchiveContent.of(file));
            // An upload can take long enough for two other nodes to finish.
            if (Objects.equals(readReceipt(key), receipt)) {
                writeReceipt(key, new Receipt(hashFile(key, file), hasVote ? nodeId : NO_VOTER, false, key));
            }
        }
        return State.PENDING;
    }

    /** Returns whether some node has uploaded key. */
    public boolean isUploaded(String key) {
        return readReceipt(key) != null;
    }

    public boolean isConfirmed(String key) {
        Receipt receipt = readReceipt(key);
        return receipt != null && receipt.isConfirmed;
    }

    /** Reads the object, and returns whether it has the hash on which two nodes agreed. */
    public boolean matchesConfirmedHash(String key) {
        Receipt receipt = readReceipt(key);
        return receipt != null && receipt.isConfirmed && receipt.hash.equals(hashObject(key));
    }

    /** Returns whether the object lacks the hash on which two nodes have agreed, or has that of another key's receipt. It may read it. */
    public static boolean contradictsConfirmedHash(Archive archive, String key) {
        var receipts = new ArchiveReceipts(archive, NO_VOTER);
        Receipt receipt = receipts.readReceipt(key);
        if (receipt != null && receipt.isConfirmed) {
            return !receipt.hash.equals(receipts.hashObject(key));
        }
        List<Hash> foreignHashes = listForeignHashes(archive, key);
        if (foreignHashes.isEmpty()) {
            return false;
        }
        Hash hash = receipts.hashObject(key);
        return receipt == null ? foreignHashes.contains(hash) : !receipt.hash.equals(hash);
    }

    /** Returns the hashes in the receipts at key that name another key. */
    public static List<Hash> listForeignHashes(Archive archive, String key) {
        return listReceiptKeys(key).stream()
                .map(new ArchiveReceipts(archive, NO_VOTER)::readCopy)
                .filter(copy -> copy != null && copy.namesAnotherKey(key))
                .map(copy -> Objects.requireNonNull(copy).hash)
                .toList();
    }

    /** Returns whether a confirmed receipt names key, which that of an earlier build does not. */
    public static boolean isConfirmedForKey(Archive archive, String key) {
        Receipt receipt = new ArchiveReceipts(archive, NO_VOTER).readReceipt(key);
        return receipt != null && receipt.isConfirmed && receipt.key != null;
    }

    public static List<String> listReceiptKeys(String key) {
        return List.of(key + RECEIPT_SUFFIX, key + CONFIRMATION_SUFFIX);
    }

    /** Makes the receipts of key in target equal to those in source. */
    public static void replaceReceipts(String key, Archive source, Archive target) {
        for (String receiptKey : listReceiptKeys(key)) {
            if (source.getSize(receiptKey) == Archive.ABSENT) {
                target.delete(receiptKey);
            } else {
                target.replace(receiptKey, ArchiveContent.of(source.readAll(receiptKey)));
            }
        }
    }

    /** Returns the hash on which two nodes have agreed, or null. */
    public static @Nullable Hash findConfirmedHash(Archive archive, String key) {
        Receipt receipt = new ArchiveReceipts(archive, NO_VOTER).readReceipt(key);
        return receipt != null && receipt.isConfirmed ? receipt.hash : null;
    }

    /** Confirms the receipt of a later uploader for an intact object whose first confirmation was lost. */
    public void renewConfirmation(String key) {
        Receipt receipt = readReceipt(key);
        if (receipt != null && !receipt.isConfirmed && receipt.hash.equals(hashObject(key))) {
            writeReceipt(key, new Receipt(receipt.hash, receipt.uploaderId, true, key));
        }
    }

    /**
     * Reads the object of a file that was confirmed earlier, repairs it if it can, and returns whether it then equals file.
     * Call it just before deleting file, whose own checksums the caller must have verified.
     */
    public boolean verify(String key, DiskFile file) {
        Hash hash = hashFile(key, file);
        Receipt receipt = readReceipt(key);
        if (receipt != null && receipt.isConfirmed) {
            return receipt.hash.equals(hash) && restoreObject(key, file, hash);
        }
        // The confirmation was lost, and the other nodes may have deleted their files, so this node repeats it.
        if (!restoreObject(key, file, hash)) {
            return false;
        }
        writeReceipt(key, new Receipt(hash, nodeId, true, key));
        return true;
    }

    /** Like {@link #verify}, but overwrites a confirmed receipt. The caller must have proved that the object belongs at another key. */
    public boolean replaceMisplacedObject(String key, DiskFile file) {
        writeReceipt(key, new Receipt(hashFile(key, file), nodeId, true, key));
        return verify(key, file);
    }

    private boolean restoreObject(String key, DiskFile file, Hash agreedHash) {
        if (agreedHash.equals(hashObject(key))) {
            return true;
        }
        archive.replace(key, ArchiveContent.of(file));
        return agreedHash.equals(hashObject(key));
    }

    /** Returns null if the receipt and its copy are absent, damaged or another key's. */
    private @Nullable Receipt readReceipt(String key) {
        Receipt receipt = readOwnCopy(key, RECEIPT_SUFFIX);
        Receipt confirmed = receipt != null && receipt.isConfirmed ? receipt : readOwnCopy(key, CONFIRMATION_SUFFIX);
        return confirmed != null ? confirmed : receipt;
    }

    private @Nullable Receipt readOwnCopy(String key, String suffix) {
        Receipt receipt = readCopy(key + suffix);
        return receipt == null || receipt.namesAnotherKey(key) ? null : receipt;
    }

    private @Nullable Receipt readCopy(String receiptKey) {
        ByteReader in = ChecksummedObjects.read(archive, receiptKey);
        return in == null
                ? null
                : new Receipt(
                        Hash.decode(in), in.readString(), in.readBoolean(), in.hasRemaining() ? in.readString() : null);
    }

    private void writeReceipt(String key, Receipt receipt) {
        ByteWriter payload = receipt.hash
                .encode(new ByteWriter())
                .writeString(receipt.uploaderId)
                .writeBoolean(receipt.isConfirmed)
                // Earlier builds ignore the bytes that follow.
                .writeString(key);
        ChecksummedObjects.write(archive, key + RECEIPT_SUFFIX, payload);
        if (receipt.isConfirmed) {
            ChecksummedObjects.write(archive, key + CONFIRMATION_SUFFIX, payload);
        }
    }

    /** Returns null if the object is missing. */
    private @Nullable Hash hashObject(String key) {
        var hasher = new Hasher();
        try {
            archive.readPieces(key, hasher);
        } catch (ArchiveException failure) {
            if (failure.getKind() == ArchiveException.Kind.MISSING) {
                return null;
            }
            throw failure;
        }
        return hasher.getHash();
    }

    public static Hash hashFile(String key, DiskFile file) {
        var hasher = new Hasher();
        long size = file.getSize();
        var piece = new byte[Math.clamp(size, 0, Archive.MAX_PIECE_BYTES)];
        for (long offset = 0; offset < size; offset += piece.length) {
            int length = (int) Math.min(piece.length, size - offset);
            ChecksummedBlock.readFully(file, key, offset, piece, length);
            hasher.acceptPiece(offset, piece, length);
        }
        return hasher.getHash();
    }
}
