package com.hexmoor.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.SubmitFrame;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResendObserverTest {
    private static final int DUPLICATE = Outcome.markDuplicate(Outcome.COMMITTED);

    private final List<Long> positions = new ArrayList<>();
    private final ResendObserver observer = new ResendObserver(new DiscardingTransport(), positions::add);

    @Test
    void reportsOnlyDuplicatesThatFollowTwoAttemptsThatWereNotRefused() {
        sendOperations(0, 5);
        observer.onError(1, ErrorCode.OVERLOADED, "");
        observer.onError(2, ErrorCode.TIMEOUT, "");
        sendOperations(1, 4);
        for (int number = 0; number < 4; number++) {
            observer.onOutcome(number, DUPLICATE, 100 + number, 0);
        }
        observer.onOutcome(4, Outcome.COMMITTED, 104, 0);

        assertThat(positions).containsExactly(102L, 103L);
    }

    @Test
    void reportsAResendAfterAnOutcomeThatTheClientIgnored() {
        sendOperations(0, 2);
        observer.onOutcome(0, Outcome.COMMITTED, 100, 0);
        sendOperations(0, 1);
        observer.onOutcome(0, DUPLICATE, 100, 0);
        observer.onOutcome(1, DUPLICATE, 101, 0);

        assertThat(positions).containsExactly(100L);
    }

    private void sendOperations(long firstNumber, int count) {
        var frame = new ByteWriter();
        SubmitFrame.writeHeader(frame, firstNumber, 1000);
        for (int index = 0; index < count; index++) {
            SubmitFrame.writeEncodedOperation(frame, new byte[3], 0, 3);
        }
        observer.connect(0, null).send(frame);
    }

    private static final class DiscardingTransport implements GatewayTransport, GatewayTransport.Connection {
        @Override
        public List<String> getGatewayNames() {
            return List.of("gateway");
        }

        @Override
        public Connection connect(int gatewayIndex, Listener listener) {
            return this;
        }

        @Override
        public void send(ByteWriter frame) {}

        @Override
        public void flush() {}

        @Override
        public void close() {}
    }
}
