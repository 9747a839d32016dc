package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.wire.ResultStream;
import java.util.ArrayDeque;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Routes balance reads to replicas and their answers back. The reads of a tick all get the relay's position at that
 * tick, which is what makes a read of several ledgers one snapshot.
 */
final class BalanceRouter implements ResultStream.Handler {
    private static final int MAX_WAITING_BYTES = 8 << 20;

    private record Request(GatewayPeer gateway, long minPosition, ByteReader items, int byteCount) {}

    private final ArrayDeque<Request> waiting = new ArrayDeque<>();
    private long waitingBytes;

    // A ring of the reads in flight, by the token that the replica sees. An overwritten read is never answered.
    private final @Nullable GatewayPeer[] gateways;
    private final long[] gatewayTokens;
    private long nextToken;

    BalanceRouter(int capacity) {
        gateways = new GatewayPeer[capacity];
        gatewayTokens = new long[capacity];
    }

    void addRequest(GatewayPeer gateway, ByteReader message) {
        var request = new Request(gateway, message.readVarint(), message, message.getRemaining() + 64);
        waiting.add(request);
        waitingBytes += request.byteCount;
        while (waitingBytes > MAX_WAITING_BYTES) {
            waitingBytes -= waiting.remove().byteCount;
        }
    }

    /** Gives the replicas the reads that position satisfies. They must be sent before the relay advances. */
    void dispatch(long position, IntFunction<@Nullable ReplicaPeer> findReader) {
        for (int remaining = waiting.size(); remaining > 0; remaining--) {
            Request request = waiting.remove();
            if (request.minPosition > position && request.gateway.link().isOpen()) {
                waiting.add(request);
                continue;
            }
            waitingBytes -= request.byteCount;
            while (request.minPosition <= position && request.items.hasRemaining()) {
                long token = request.items.readVarint();
                ReplicaPeer replica = findReader.apply(request.items.readVarintAsInt());
                long account = request.items.readVarint();
                if (replica == null) {
                    request.gateway.results().addBalance(token, position, ResultStream.STATE_RETRY, 0, 0);
                } else {
                    int index = (int) (nextToken % gateways.length);
                    gateways[index] = request.gateway;
                    gatewayTokens[index] = token;
                    replica.balanceReads.writeVarint(nextToken++).writeVarint(account);
                }
            }
        }
    }

    @Override
    public void onBalance(long token, long position, int state, long balance, long overdraftLimit) {
        int index = (int) (token % gateways.length);
        GatewayPeer gateway = gateways[index];
        if (gateway != null
                && nextToken - token <= gateways.length
                && gateway.link().isOpen()) {
            gateway.results().addBalance(gatewayTokens[index], position, state, balance, overdraftLimit);
        }
    }
}
