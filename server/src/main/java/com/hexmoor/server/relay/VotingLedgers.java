package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.messages.SectionWriter;
import java.util.BitSet;

/** The two ends of {@link FeedProtocol#VOTING_LEDGERS}. */
final class VotingLedgers {
    private VotingLedgers() {}

    /** Sends each change at once, and repeats it as a heartbeat. */
    static final class Sender {
        private BitSet ledgers = new BitSet();
        private long dueNanos;

        void setLedgers(BitSet newLedgers) {
            if (!newLedgers.equals(ledgers)) {
                ledgers = newLedgers;
                dueNanos = 0;
            }
        }

        boolean isDue(long nowNanos) {
            return nowNanos >= dueNanos;
        }

        void writeSection(SectionWriter output, ClusterConfig cluster, long nowNanos) {
            byte[] bytes = ledgers.toByteArray();
            output.addSection(FeedProtocol.VOTING_LEDGERS, FeedProtocol.NO_SUBJECT, bytes.length)
                    .writeSizedBytes(bytes);
            dueNanos = nowNanos + FeedProtocol.getHeartbeatIntervalNanos(cluster);
        }
    }

    /** A silent peer has no voting ledgers. */
    static final class Receiver {
        private BitSet ledgers = new BitSet();
        private long expiryNanos;

        /** Assumes that the peer votes on every ledger, until it reports or the silence timeout ends. */
        void assumeAllLedgers(ClusterConfig cluster, long nowNanos) {
            var allLedgers = new BitSet();
            allLedgers.set(0, cluster.ledgers().size());
            setLedgers(allLedgers, cluster, nowNanos);
        }

        void onSection(ByteReader body, ClusterConfig cluster, long nowNanos) {
            setLedgers(BitSet.valueOf(body.readSizedBytes()), cluster, nowNanos);
        }

        private void setLedgers(BitSet newLedgers, ClusterConfig cluster, long nowNanos) {
            ledgers = newLedgers;
            expiryNanos = nowNanos + FeedProtocol.getSilenceTimeoutNanos(cluster);
        }

        BitSet getLedgers(long nowNanos) {
            return nowNanos < expiryNanos ? ledgers : new BitSet();
        }
    }
}
