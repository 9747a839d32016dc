package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.objects.Sha256;
import com.hexmoor.server.schema.SegmentVoteProto;
import java.security.MessageDigest;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one replica has as a sealed segment, or as a prefix of the requester's active segment.
 *
 * @param number the segment's, or for a prefix, {@link #PREFIX_NUMBER_BASE} plus its end position
 * @param hash null if the replica has deleted the file, and so relies on the committed tree
 * @param isCopied whether the file may repeat a sibling's error; see {@link CopiedSegments#hasVote}
 */
record SegmentVote(long number, @Nullable Sha256 hash, boolean isCopied) {
    /** Exceeds every segment's number. */
    static final long PREFIX_NUMBER_BASE = 1L << 62;

    /** Hashes every stored field of the records in (afterPosition, endPosition], which must be decided. It blocks. */
    static SegmentVote readPrefixVote(
            HistoryScanner scanner, CopiedSegments copies, long afterPosition, long endPosition) {
        MessageDigest digest = Sha256.createDigest();
        var out = new ByteWriter();
        HistoryRecord record = scanner.record;
        boolean isFound = scanner.seekPosition(afterPosition + 1);
        for (; isFound && record.position <= endPosition; isFound = scanner.next()) {
            out.clear();
            record.encode(out);
            new RecordDetails(record.previousTerms, record.originalPosition, record.originalTimeMillis).encode(out);
            digest.update(out.getArray(), 0, out.getLength());
        }
        boolean hasVote = copies.hasVotesFrom(scanner.store.findSegment(afterPosition + 1));
        return new SegmentVote(PREFIX_NUMBER_BASE + endPosition, Sha256.finishDigest(digest), !hasVote);
    }

    /** Reads the files, and omits the segments that are unsealed or damaged. It blocks. */
    static List<SegmentVote> readVotes(SegmentStore store, CopiedSegments copies, List<Long> numbers) {
        return numbers.stream()
                .flatMap(number -> Stream.ofNullable(readVote(store, copies, number)))
                .toList();
    }

    private static @Nullable SegmentVote readVote(SegmentStore store, CopiedSegments copies, long number) {
        if (number < store.deleted.segmentCount()) {
            return new SegmentVote(number, null, false);
        }
        if (number >= store.sealed.segmentCount()) {
            return null;
        }
        // A cached handle may be of a file that has been replaced.
        store.evictSegment(number);
        try {
            return store.readSegment(number, segment -> {
                segment.verifyBlocks();
                Sha256 hash = Sha256.compute(segment.shared().file);
                return new SegmentVote(number, hash, !copies.hasVote(number));
            });
        } catch (HistoryUnavailableException damaged) {
            return null;
        }
    }

    boolean isPrefix() {
        return number >= PREFIX_NUMBER_BASE;
    }

    /** Returns whether both replicas have the file, with different content. */
    boolean contradicts(SegmentVote other) {
        return number == other.number && hash != null && other.hash != null && !hash.equals(other.hash);
    }

    SegmentVoteProto toProto() {
        var proto = SegmentVoteProto.newBuilder().setNumber(number).setIsCopied(isCopied);
        return (hash == null ? proto : proto.setHash(hash.bytes())).build();
    }

    static SegmentVote fromProto(SegmentVoteProto proto) {
        return new SegmentVote(
                proto.getNumber(), proto.hasHash() ? new Sha256(proto.getHash()) : null, proto.getIsCopied());
    }
}
