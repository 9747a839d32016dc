package com.hexmoor.server.process.net;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;

/** Who receives the messages of a link between nodes. The connecting side states it in its first frame. */
public enum LinkPurpose {
    NODE(0),
    /** Status requests and token checks, which the runtime answers itself. */
    CONTROL(1);

    /** The version of the framing, which stays fixed: the version of the messages is negotiated after this frame. */
    static final int PROTOCOL_VERSION = 2;

    private final int code;

    LinkPurpose(int code) {
        this.code = code;
    }

    public byte[] encodePreamble() {
        return new ByteWriter(8).writeVarint(PROTOCOL_VERSION).writeByte(code).toByteArray();
    }

    static LinkPurpose decodePreamble(byte[] frame) {
        var in = new ByteReader(frame);
        long version = in.readVarint();
        if (version != PROTOCOL_VERSION) {
            throw new MalformedDataException(
                    "the peer has protocol version " + version + " and this node " + PROTOCOL_VERSION);
        }
        return in.readByte() == CONTROL.code ? CONTROL : NODE;
    }
}
