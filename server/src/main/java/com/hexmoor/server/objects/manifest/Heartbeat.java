package com.hexmoor.server.objects.manifest;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.runtime.Archive;

/**
 * The content of {@link ManifestStore#HEARTBEAT_KEY}. Methods block, and throw ArchiveException.
 *
 * @param networkNamespaceId that of the writing sequencer; an empty one is not stored
 */
public record Heartbeat(long nonce, String networkNamespaceId) {
    public void writeTo(Archive store) {
        ByteWriter payload = new ByteWriter().writeLong(nonce);
        ChecksummedObjects.write(
                store,
                ManifestStore.HEARTBEAT_KEY,
                networkNamespaceId.isEmpty() ? payload : payload.writeString(networkNamespaceId));
    }

    /** Returns whether the heartbeat in store names another network namespace than networkNamespaceId, or is damaged. */
    public static boolean mayBeFromOtherNamespace(Archive store, String networkNamespaceId) {
        ByteReader payload = ChecksummedObjects.read(store, ManifestStore.HEARTBEAT_KEY);
        if (payload == null) {
            return store.getSize(ManifestStore.HEARTBEAT_KEY) != Archive.ABSENT;
        }
        payload.skip(Long.BYTES);
        return payload.hasRemaining() && !payload.readString().equals(networkNamespaceId);
    }
}
