package com.hexmoor.server.runtime;

import java.util.List;

/**
 * The object store that all nodes of a cluster share. Keys are relative and use "/". An object appears whole or not at
 * all, is durable when its write returns, and has at most {@link #MAX_OBJECT_BYTES}. The store may damage it later, so
 * a reader checks the content.
 *
 * <p>Methods are thread-safe, may block for a minute or more, and throw {@link ArchiveException}. Call them only on a
 * background queue that no fresh transfer waits for. A write that throws may still have taken effect.
 */
public interface Archive {
    long MAX_OBJECT_BYTES = 5_000_000_000L;

    /** The size of an object that does not exist. */
    long ABSENT = -1;

    int MAX_PIECE_BYTES = 128 << 10;

    int MAX_LISTING_COUNT = 20;

    /** The file that marks a {@link StoreState#PROVISIONAL} directory. */
    String PROVISIONAL_MARKER = ".provisional";

    /** A bucket that answers is always permanent. A directory can be the mount point of a volume that is not mounted. */
    enum StoreState {
        PERMANENT,
        /** The cluster has created its directory again. A mount may hide it, so it must hold no only copy. */
        PROVISIONAL,
        /** The cluster's directory does not exist, and every call for an object fails. */
        MISSING
    }

    @FunctionalInterface
    interface PieceConsumer {
        /** The first length bytes of piece are valid during the call. */
        void acceptPiece(long objectOffset, byte[] piece, int length);
    }

    /** Writes an object unless key exists, and returns whether it did. A retried write may find its own object. */
    boolean create(String key, ArchiveContent content);

    /** Writes an object in place of any that key has. */
    void replace(String key, ArchiveContent content);

    /** Reads exactly length bytes, and throws if the object is missing or ends before them. */
    void read(String key, long objectOffset, byte[] target, int offset, int length);

    /** Passes a whole object to consumer, in order and in at least one piece, and throws if it is missing. */
    default void readPieces(String key, PieceConsumer consumer) {
        long size = Math.max(0, getSize(key));
        var piece = new byte[Math.clamp(size, 1, MAX_PIECE_BYTES)];
        for (long objectOffset = 0; objectOffset == 0 || objectOffset < size; objectOffset += piece.length) {
            int length = (int) Math.min(piece.length, size - objectOffset);
            read(key, objectOffset, piece, 0, length);
            consumer.acceptPiece(objectOffset, piece, length);
        }
    }

    /** Reads one version of a whole object, and throws if it is missing. */
    byte[] readAll(String key);

    /** Returns the object's size, or {@link #ABSENT}. */
    long getSize(String key);

    /**
     * Returns the first limit names in directory ("" is the root) that sort after startAfter, in order. The name of a
     * subdirectory ends in "/". The cost may grow with the size of the directory.
     */
    List<String> list(String directory, String startAfter, int limit);

    /** Lists all of directory until two consecutive listings agree, because a name has no checksum. */
    default List<String> listConfirmed(String directory) {
        List<String> names = list(directory, "", Integer.MAX_VALUE);
        for (int count = 1; count < MAX_LISTING_COUNT; count++) {
            List<String> previousNames = names;
            names = list(directory, "", Integer.MAX_VALUE);
            if (names.equals(previousNames)) {
                return names;
            }
        }
        throw new ArchiveException(
                ArchiveException.Kind.UNAVAILABLE,
                directory,
                new IllegalStateException("no two of " + MAX_LISTING_COUNT + " consecutive listings agree"));
    }

    /** Deletes key if it exists. */
    void delete(String key);

    default StoreState getStoreState() {
        return StoreState.PERMANENT;
    }

    /** Makes a {@link StoreState#MISSING} store provisional. */
    default void createProvisionalStore() {}

    default long getMaxObjectBytes() {
        return MAX_OBJECT_BYTES;
    }
}
