package com.hexmoor.server.objects.manifest;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.schema.FenceAcknowledgement;
import org.jspecify.annotations.Nullable;

/**
 * The two objects by which a restore and its source agree on a fence. The <em>notice</em> repeats the fence's successor under a fixed
 * key, so that one call finds it. The <em>acknowledgement</em> is the source's answer. Methods block, and throw ArchiveException.
 */
public final class FenceObjects {
    public static final String NOTICE_KEY = "fence";
    public static final String ACKNOWLEDGEMENT_KEY = "fence-acknowledgement";

    private FenceObjects() {}

    static void writeNotice(Archive store, String successorId) {
        ChecksummedObjects.writeAndVerify(store, NOTICE_KEY, new ByteWriter().writeString(successorId));
    }

    /** Returns the successor's id, or null if the notice is missing or damaged. */
    public static @Nullable String readNotice(Archive store) {
        ByteReader payload = ChecksummedObjects.read(store, NOTICE_KEY);
        return payload == null ? null : payload.readString();
    }

    /** Keeps an intact acknowledgement, because sequencers that return on old disks would give an earlier position. */
    public static void writeAcknowledgement(Archive store, FenceAcknowledgement acknowledgement) {
        if (readAcknowledgement(store) != null) {
            return;
        }
        byte[] bytes = acknowledgement.toByteArray();
        ChecksummedObjects.writeAndVerify(
                store, ACKNOWLEDGEMENT_KEY, new ByteWriter().writeBytes(bytes, 0, bytes.length));
    }

    /** Returns null if the acknowledgement is missing or damaged. */
    public static @Nullable FenceAcknowledgement readAcknowledgement(Archive store) {
        ByteReader payload = ChecksummedObjects.read(store, ACKNOWLEDGEMENT_KEY);
        return payload == null ? null : SchemaMessages.parseBody(FenceAcknowledgement.parser(), payload);
    }
}
