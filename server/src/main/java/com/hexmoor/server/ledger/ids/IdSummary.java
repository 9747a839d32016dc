package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node of the catalog: the intervals of a few sealed partitions, or of a few other summaries. */
record IdSummary(List<Child> children) {
    /** @param layout null if the child is a summary */
    record Child(
            SealedName name,
            IdIntervals intervals,
            @Nullable IdLayout layout) {}

    static IdSummary decode(byte[] bytes, String name) {
        if (bytes.length < ChecksummedBlock.HEADER_BYTES) {
            throw new CorruptDataException("file " + name + " has size=" + bytes.length);
        }
        ChecksummedBlock.verify(bytes, 0, bytes.length, name, 0);
        IdFileVerifier.checkHash(name, bytes);
        var in = new ByteReader(bytes);
        in.skip(ChecksummedBlock.HEADER_BYTES);
        List<Child> children = new ArrayList<>();
        while (in.hasRemaining()) {
            children.add(new Child(
                    SealedName.decode(in), IdIntervals.decode(in), in.readBoolean() ? IdLayout.decode(in) : null));
        }
        return new IdSummary(children);
    }

    byte[] encode() {
        var out = new ByteWriter();
        ChecksummedBlock.begin(out);
        for (Child child : children) {
            child.name.encode(out);
            child.intervals.encode(out);
            out.writeBoolean(child.layout != null);
            if (child.layout != null) {
                child.layout.encode(out);
            }
        }
        ChecksummedBlock.seal(out, 0, 0);
        return out.toByteArray();
    }

    long estimateHeapBytes() {
        return children.stream()
                .mapToLong(child -> (child.intervals.getCount() + 4L) * IdIntervals.INTERVAL_BYTES)
                .sum();
    }
}
