package com.hexmoor.server.monitoring;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.NodeStatus;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The messages of control links. A request is a varint id, a type and a body; its reply is the id and a body. */
final class ControlProtocol {
    /** Optionally, a layout version. The reply is a NodeStatus, and then the node's Layout if that is newer. */
    static final int GET_STATUS = 1;

    /** To a gateway or sequencer: the token as a string; the reply is the name of a TokenVerdict. */
    static final int CHECK_TOKEN = 2;

    private ControlProtocol() {}

    static void encodeStatus(NodeStatus status, ByteWriter out) {
        out.writeBoolean(status.ready()).writeBoolean(status.leader()).writeVarint(status.position());
        out.writeVarint(status.replicas().size());
        for (NodeStatus.Replica replica : status.replicas()) {
            out.writeString(replica.ledger()).writeVarint(replica.position());
            out.writeLong(replica.stateHash()).writeVarint(replica.waitingCount());
        }
        out.writeVarint(status.problems().size());
        status.problems().forEach(out::writeString);
        out.writeVarint(status.warnings().size());
        status.warnings().forEach(out::writeString);
        Double diskDaysLeft = status.diskDaysLeft();
        out.writeBoolean(diskDaysLeft != null);
        if (diskDaysLeft != null) {
            out.writeLong(Double.doubleToLongBits(diskDaysLeft));
        }
    }

    static NodeStatus decodeStatus(ByteReader in) {
        return new NodeStatus(
                in.readBoolean(),
                in.readBoolean(),
                in.readVarint(),
                decodeList(
                        in,
                        () -> new NodeStatus.Replica(in.readString(), in.readVarint(), in.readLong(), in.readVarint())),
                decodeList(in, in::readString),
                decodeList(in, in::readString),
                in.readBoolean() ? Double.longBitsToDouble(in.readLong()) : null);
    }

    private static <T> List<T> decodeList(ByteReader in, Supplier<T> decodeElement) {
        return IntStream.range(0, in.readCount())
                .mapToObj(_ -> decodeElement.get())
                .toList();
    }
}
