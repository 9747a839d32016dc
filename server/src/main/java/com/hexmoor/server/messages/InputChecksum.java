package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import java.util.zip.CRC32C;

/**
 * The CRC-32C of one ledger's operations in (afterPosition, endPosition], encoded as the items of one {@link Slice}.
 *
 * @param lastPosition of the last operation, or afterPosition if there is none
 * @param lastTimeMillis the batch time of that operation, or -1
 */
public record InputChecksum(long afterPosition, long endPosition, int value, long lastPosition, long lastTimeMillis) {

    public static final int MAX_ENCODED_BYTES = 44;

    /** Returns whether both end with an operation of one position and time, which shows that they are of the same log. */
    public boolean hasSameLastOperation(InputChecksum other) {
        return lastPosition == other.lastPosition && lastTimeMillis == other.lastTimeMillis;
    }

    public ByteWriter encode(ByteWriter out) {
        return out.writeVarint(afterPosition)
                .writeVarint(endPosition)
                .writeInt(value)
                .writeVarint(lastPosition)
                .writeSignedVarint(lastTimeMillis);
    }

    public static InputChecksum decode(ByteReader in) {
        return new InputChecksum(
                in.readVarint(), in.readVarint(), in.readInt(), in.readVarint(), in.readSignedVarint());
    }

    /** The result does not depend on how the operations are divided into runs. */
    public static final class Builder {
        private final CRC32C checksum = new CRC32C();
        private final ByteWriter header = new ByteWriter(64);
        private final long afterPosition;
        private long lastPosition;
        private long lastTimeMillis = -1;
        private long byteCount;

        public Builder(long afterPosition) {
            this.afterPosition = afterPosition;
            lastPosition = afterPosition;
        }

        public long getByteCount() {
            return byteCount;
        }

        /** See {@link Slice#addRun}. */
        public void addRun(long firstPosition, long endPosition, long timeMillis, byte[] bytes, int length) {
            startHeader(firstPosition, timeMillis);
            addItems(endPosition, bytes, 0, length);
        }

        /** Adds one record, given without its length prefix. */
        public void addPayload(long position, long timeMillis, byte[] bytes, int offset, int length) {
            startHeader(position, timeMillis).writeVarint(length);
            addItems(position, bytes, offset, length);
        }

        /** Every operation through endPosition must have been added. More may be added afterwards. */
        public InputChecksum buildChecksum(long endPosition) {
            return new InputChecksum(
                    afterPosition, endPosition, (int) checksum.getValue(), lastPosition, lastTimeMillis);
        }

        private ByteWriter startHeader(long position, long timeMillis) {
            header.clear();
            if (timeMillis != lastTimeMillis) {
                header.writeByte(0).writeVarint(timeMillis);
                lastTimeMillis = timeMillis;
            }
            return header.writeVarint(position - lastPosition);
        }

        private void addItems(long endPosition, byte[] bytes, int offset, int length) {
            checksum.update(header.getArray(), 0, header.getLength());
            checksum.update(bytes, offset, length);
            lastPosition = endPosition;
            byteCount += length;
        }
    }
}
