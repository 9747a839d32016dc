package com.hexmoor.server.objects;

import com.google.protobuf.ByteString;
import com.hexmoor.server.runtime.CorruptDataException;

/** The verified hashes of an object's blocks. */
final class BlockIndex {
    private final ObjectRef ref;
    private final ByteString hashes;

    /** Throws CorruptDataException unless index is that of ref. It is ignored if the object is one block. */
    BlockIndex(ObjectRef ref, byte[] index) {
        if (ref.indexHash() != null && !Sha256.compute(index).equals(ref.indexHash())) {
            throw new CorruptDataException("archive object " + ref.getIndexKey() + " is damaged");
        }
        this.ref = ref;
        hashes = ref.indexHash() == null ? ref.hash().bytes() : ByteString.copyFrom(index);
    }

    /** Throws CorruptDataException unless the range of blocks has the object's whole blocks from objectOffset on. */
    void verifyBlocks(long objectOffset, byte[] blocks, int offset, int length) {
        int blockBytes = ObjectRef.getBlockBytes(ref.size());
        for (int start = 0; start < length; start += blockBytes) {
            int hashOffset = (int) ((objectOffset + start) / blockBytes) * Sha256.BYTE_COUNT;
            Sha256 actual = Sha256.compute(blocks, offset + start, Math.min(blockBytes, length - start));
            if (!actual.bytes().equals(hashes.substring(hashOffset, hashOffset + Sha256.BYTE_COUNT))) {
                throw new CorruptDataException(
                        "archive object " + ref.key() + " is damaged at offset=" + (objectOffset + start));
            }
        }
    }
}
