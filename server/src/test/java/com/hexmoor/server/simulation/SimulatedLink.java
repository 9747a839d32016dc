package com.hexmoor.server.simulation;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.runtime.Link;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** One end of a simulated TCP connection, with the messages that are in flight from it. */
final class SimulatedLink implements Link {
    private static final int MAX_TRACED_BYTES = 48;

    /** A message or, without bytes, the end of the stream. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Packet(long arrivalNanos, byte @Nullable [] bytes) {}

    private final SimulatedNetwork network;
    private final Scheduler scheduler;
    private final LinkOwner owner;
    private final int peer;
    private final ArrayDeque<Packet> packets = new ArrayDeque<>();
    private @Nullable SimulatedLink remote;
    private long inFlightBytes;
    private long lastHeardNanos;
    private boolean open = true;
    private boolean deliveryScheduled;

    SimulatedLink(SimulatedNetwork network, Scheduler scheduler, LinkOwner owner, int peer) {
        this.network = network;
        this.scheduler = scheduler;
        this.owner = owner;
        this.peer = peer;
        lastHeardNanos = scheduler.getNowNanos();
    }

    @Override
    public int getPeer() {
        return peer;
    }

    @Override
    public int getMaxMessageBytes() {
        return peer == CLIENT || owner.getAddress() == CLIENT ? MAX_MESSAGE_BYTES : network.getMaxMessageBytes();
    }

    @Override
    public void send(byte[] bytes, int offset, int length) {
        if (length > getMaxMessageBytes()) {
            throw new IllegalArgumentException("message type=%d has length=%d above limit=%d"
                    .formatted(bytes[offset], length, getMaxMessageBytes()));
        }
        if (open) {
            inFlightBytes += length;
            network.getSendListener().onSend(owner.getAddress(), peer);
            enqueuePacket(Arrays.copyOfRange(bytes, offset, offset + length));
        }
    }

    @Override
    public long getQueuedBytes() {
        return Math.max(0, inFlightBytes - network.getSocketBufferBytes())
                + network.getRouteBacklogBytes(owner.getAddress(), peer);
    }

    @Override
    public boolean isOpen() {
        return open;
    }

    @Override
    public void close() {
        if (open) {
            open = false;
            if (scheduler.getRandom().nextInt(4) == 0) {
                dropRandomSuffix();
            }
            enqueuePacket(null);
            scheduler.schedule(0, () -> owner.dispatch(() -> owner.onClosed(this)));
        }
    }

    LinkOwner getOwner() {
        return owner;
    }

    void pairWith(SimulatedLink other) {
        remote = other;
        other.remote = this;
    }

    /** Closes this end without telling the peer, as in a power loss. */
    void abandon() {
        open = false;
        dropRandomSuffix();
    }

    boolean isFinished() {
        return !open && packets.isEmpty();
    }

    /** Models the runtime's keepalives, and closes the link after timeoutNanos without one. */
    void checkKeepalive(long timeoutNanos) {
        long nowNanos = scheduler.getNowNanos();
        boolean peerIsSending = remote != null && remote.open && remote.owner.isActive();
        if (peerIsSending && !network.isBlocked(peer, owner.getAddress())) {
            lastHeardNanos = nowNanos;
        } else if (owner.isActive() && nowNanos - lastHeardNanos > timeoutNanos) {
            close();
        }
    }

    /** Schedules the arrival of the first packet, unless that is already scheduled. */
    void scheduleDelivery() {
        if (!deliveryScheduled && !packets.isEmpty()) {
            deliveryScheduled = true;
            scheduler.schedule(packets.getFirst().arrivalNanos - scheduler.getNowNanos(), this::deliverPackets);
        }
    }

    private void enqueuePacket(byte @Nullable [] bytes) {
        packets.add(new Packet(scheduler.getNowNanos() + network.drawLatency(owner.getAddress(), peer), bytes));
        scheduleDelivery();
    }

    private void dropRandomSuffix() {
        for (int dropCount = scheduler.getRandom().nextInt(packets.size() + 1); dropCount > 0; dropCount--) {
            packets.removeLast();
        }
    }

    private void deliverPackets() {
        deliveryScheduled = false;
        if (network.isBlocked(owner.getAddress(), peer)) {
            return; // TCP retransmits; the network calls scheduleDelivery when the route returns.
        }
        if (remote == null) {
            network.accept(this);
        }
        SimulatedLink receiver = remote;
        if (receiver == null) {
            packets.clear();
            close();
            return;
        }
        while (!packets.isEmpty() && packets.getFirst().arrivalNanos <= scheduler.getNowNanos()) {
            byte[] bytes = packets.removeFirst().bytes;
            receiver.owner.dispatch(() -> deliverPacket(receiver, bytes));
        }
        scheduleDelivery();
    }

    private void deliverPacket(SimulatedLink receiver, byte @Nullable [] bytes) {
        if (bytes == null) {
            receiver.close();
            return;
        }
        inFlightBytes -= bytes.length;
        if (receiver.open) {
            scheduler.addToTraceHash(Arrays.hashCode(bytes) * 1024L + peer);
            if (scheduler.isTracing()) {
                scheduler.trace(() -> describeMessage(bytes));
            }
            receiver.owner.onMessage(receiver, createReader(bytes));
        }
    }

    /** A message may start anywhere in its array, so half of them get a non-zero offset. */
    private ByteReader createReader(byte[] bytes) {
        if (scheduler.getRandom().nextBoolean()) {
            return new ByteReader(bytes);
        }
        var padded = new byte[bytes.length + 2];
        System.arraycopy(bytes, 0, padded, 1, bytes.length);
        return new ByteReader().wrap(padded, 1, bytes.length);
    }

    private String describeMessage(byte[] bytes) {
        return "message %s -> %s type=%d length=%d %s"
                .formatted(
                        network.getName(owner.getAddress()),
                        network.getName(peer),
                        bytes.length == 0 ? -1 : bytes[0] & 0xFF,
                        bytes.length,
                        HexFormat.of().formatHex(bytes, 0, Math.min(bytes.length, MAX_TRACED_BYTES)));
    }
}
