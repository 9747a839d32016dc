package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/**
 * Authenticates a connection. The version comes first in every version of the protocol.
 *
 * @param fencesRefusals whether a retryable refusal also refuses the later operations that could overtake its retry,
 *     until {@link FrameType#RESUME}
 * @param tracksHistory whether the gateway sends {@link FrameType#HISTORY_MARK}; the field is optional
 */
public record Hello(int version, String token, boolean fencesRefusals, boolean tracksHistory) {
    public static final int VERSION = 1;

    public Hello(String token) {
        this(VERSION, token, false);
    }

    public Hello(int version, String token, boolean fencesRefusals) {
        this(version, token, fencesRefusals, false);
    }

    public void encode(ByteWriter out) {
        out.writeByte(FrameType.HELLO)
                .writeVarint(version)
                .writeString(token)
                .writeBoolean(fencesRefusals)
                .writeBoolean(tracksHistory);
    }

    /** Decodes the frame after its type byte. The token of another version is empty. */
    public static Hello decode(ByteReader in) {
        int version = in.readVarintAsInt();
        return version == VERSION
                ? new Hello(version, in.readString(), in.readBoolean(), in.hasRemaining() && in.readBoolean())
                : new Hello(version, "", false);
    }

    @Override
    public String toString() {
        return "Hello[version=" + version + "]";
    }
}
