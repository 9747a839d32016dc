package com.hexmoor.server.objects;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Small archive objects that consist of one checksummed block. Methods block, and throw {@link ArchiveException}. */
public final class ChecksummedObjects {
    private static final int READ_ATTEMPT_COUNT = 3;

    private ChecksummedObjects() {}

    public static void write(Archive archive, String key, ByteWriter payload) {
        archive.replace(key, encodeBlock(payload));
    }

    /** Like {@link #write}, but keeps an existing object. */
    public static void create(Archive archive, String key, ByteWriter payload) {
        archive.create(key, encodeBlock(payload));
    }

    /** Writes an object that nothing can derive again, and throws CorruptDataException unless it can be read back. */
    public static void writeAndVerify(Archive archive, String key, ByteWriter payload) {
        retryIfDamaged(() -> {
            write(archive, key, payload);
            return readPayload(archive, key);
        });
    }

    private static ArchiveContent encodeBlock(ByteWriter payload) {
        var block = new ByteWriter();
        ChecksummedBlock.begin(block);
        ChecksummedBlock.seal(block.writeBytes(payload), 0, 0);
        return ArchiveContent.of(block.getArray(), 0, block.getLength());
    }

    /** Returns the payload, or null if the object is missing or damaged. Only for objects that can be derived again. */
    public static @Nullable ByteReader read(Archive archive, String key) {
        try {
            return retryIfDamaged(() -> readPayload(archive, key));
        } catch (ArchiveException | CorruptDataException failure) {
            ArchiveException.rethrowIfUnavailable(failure);
            return null;
        }
    }

    /** Repeats a read that throws CorruptDataException, since a damaged response does not prove that the object is damaged. */
    public static <T> T retryIfDamaged(Supplier<T> read) {
        for (int attempt = 1; ; attempt++) {
            try {
                return read.get();
            } catch (CorruptDataException damage) {
                if (attempt == READ_ATTEMPT_COUNT) {
                    throw damage;
                }
            }
        }
    }

    private static ByteReader readPayload(Archive archive, String key) {
        var in = new ByteReader(archive.readAll(key));
        try {
            in.skip(ChecksummedBlock.HEADER_BYTES);
            ChecksummedBlock.verify(in.getArray(), 0, in.getArray().length, key, 0);
            return in;
        } catch (CorruptDataException | MalformedDataException damage) {
            throw new CorruptDataException("archive object " + key + " is damaged");
        }
    }
}
