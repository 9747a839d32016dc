package com.hexmoor.client;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.ResultFrame;
import java.util.List;
import java.util.function.LongConsumer;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.Long2LongHashMap;

/**
 * Reads one client's frames, so that a checker can tell a duplicate that the library caused by a resend from a false
 * one. It is in the library's package because {@link TlsTransport} is not public.
 */
public final class ResendObserver implements GatewayTransport, ResultFrame.Handler {
    private final GatewayTransport transport;
    private final LongConsumer onResentDuplicate;

    /** By operation number: the attempts that were sent and not refused. */
    private final Long2LongCounterMap attemptCounts = new Long2LongCounterMap(0);

    /** A bit for each number with an outcome. The client ignores one that arrives between two attempts, and resends. */
    private final Long2LongHashMap answeredBits = new Long2LongHashMap(0);

    /** onResentDuplicate gets the position in each duplicate result that follows two attempts that were not refused. */
    ResendObserver(GatewayTransport transport, LongConsumer onResentDuplicate) {
        this.transport = transport;
        this.onResentDuplicate = onResentDuplicate;
    }

    /** Like {@link HexmoorClient#connect(ClientConfig, ClientOptions)}, with an observer. */
    public static HexmoorClient connectClient(
            ClientConfig config, ClientOptions options, LongConsumer onResentDuplicate) {
        var tls = new TlsTransport(config, null);
        return HexmoorClient.await(HexmoorClient.connect(
                new ResendObserver(tls, onResentDuplicate), tls.getEventLoop(), config.token(), options));
    }

    @Override
    public List<String> getGatewayNames() {
        return transport.getGatewayNames();
    }

    @Override
    public void addGateways(List<String> advertisedEndpoints) {
        transport.addGateways(advertisedEndpoints);
    }

    @Override
    public Connection connect(int gatewayIndex, Listener listener) {
        return new ObservedConnection(
                transport.connect(gatewayIndex, new Listener() {
                    @Override
                    public void onFrame(ByteReader frame) {
                        ByteReader copy =
                                new ByteReader().wrap(frame.getArray(), frame.getOffset(), frame.getRemaining());
                        if (copy.readByte() == FrameType.RESULTS) {
                            ResultFrame.decode(copy, ResendObserver.this);
                        }
                        listener.onFrame(frame);
                    }

                    @Override
                    public void onClosed(String reason) {
                        listener.onClosed(reason);
                    }
                }),
                attemptCounts);
    }

    @Override
    public void close() {
        transport.close();
    }

    @Override
    public void onOutcome(long operationNumber, int outcome, long position, long timeMillis) {
        long wordIndex = operationNumber / Long.SIZE;
        long bit = 1L << (operationNumber % Long.SIZE);
        boolean wasAnswered = (answeredBits.put(wordIndex, answeredBits.get(wordIndex) | bit) & bit) != 0;
        if ((attemptCounts.remove(operationNumber) > 1 || wasAnswered) && Outcome.isDuplicate(outcome)) {
            onResentDuplicate.accept(position);
        }
    }

    @Override
    public void onError(long operationNumber, ErrorCode code, String message) {
        if (code != ErrorCode.TIMEOUT && attemptCounts.containsKey(operationNumber)) {
            attemptCounts.decrementAndGet(operationNumber);
        }
    }

    private record ObservedConnection(Connection connection, Long2LongCounterMap attemptCounts) implements Connection {
        @Override
        public void send(ByteWriter frame) {
            ByteReader in = new ByteReader().wrap(frame.getArray(), 0, frame.getLength());
            if (in.readByte() == FrameType.SUBMIT) {
                long operationNumber = in.readVarint();
                in.readVarint(); // The timeout.
                while (in.hasRemaining()) {
                    in.skip(in.readVarintAsInt());
                    attemptCounts.incrementAndGet(operationNumber++);
                }
            }
            connection.send(frame);
        }

        @Override
        public void flush() {
            connection.flush();
        }

        @Override
        public void close() {
            connection.close();
        }
    }
}
