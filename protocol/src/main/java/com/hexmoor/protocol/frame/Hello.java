package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/** Authenticates a connection. The version comes first in every version of the protocol. */
public record Hello(int version, String token) {
    public static final int VERSION = 1;

    public Hello(String token) {
        this(VERSION, token);
    }

    public void encode(ByteWriter out) {
        out.writeByte(FrameType.HELLO).writeVarint(version).writeString(token);
    }

    /** Decodes the frame after its type byte. The token of another version is empty. */
    public static Hello decode(ByteReader in) {
        int version = in.readVarintAsInt();
        return new Hello(version, version == VERSION ? in.readString() : "");
    }

    @Override
    public String toString() {
        return "Hello[version=" + version + "]";
    }
}
