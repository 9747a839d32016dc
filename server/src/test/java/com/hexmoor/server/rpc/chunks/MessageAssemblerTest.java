package com.hexmoor.server.rpc.chunks;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.messages.MessageType;
import java.util.Arrays;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

/** All durations are on the simulated clock. */
class MessageAssemblerTest {
    private static final long FETCH_DELAY_NANOS = 5 * MILLISECOND;
    private static final int MAX_QUEUED_MESSAGES = 4096;

    private final ChunkChannel channel = new ChunkChannel();
    private final ChunkCopy copy = channel.cacheCopy(1);

    @Test
    void laterMessagesWaitForAnIncompleteOne() {
        ChunkCopy laterCopy = channel.cacheCopy(2);
        byte[] incomplete = channel.sendBatch(copy);
        byte[] plain = channel.sendBatch();
        byte[] compact = channel.sendBatch(laterCopy);
        channel.deliverSenderMessages();
        channel.deliverGatewayCopy(laterCopy);
        assertThat(channel.deliveredMessages).isEmpty();

        channel.deliverGatewayCopy(copy);

        assertThat(channel.deliveredMessages).containsExactly(incomplete, plain, compact);
    }

    @Test
    void rootIgnoresACopyForALeaf() {
        channel.assembler.requireMultiLedgerRecords();
        byte[] message = channel.sendBatch(copy);
        channel.deliverSenderMessages();
        BitSet omittedLedgers = BitSet.valueOf(new long[] {1});

        channel.deliverGatewayCopy(new ChunkCopy(copy.recipients(), copy.chunk(), omittedLedgers, false, 0));
        assertThat(channel.deliveredMessages).isEmpty();

        channel.deliverGatewayCopy(new ChunkCopy(copy.recipients(), copy.chunk(), omittedLedgers, true, 0));
        assertThat(channel.deliveredMessages).containsExactly(message);
    }

    @Test
    void anIncompleteMessageDoesNotDelayOtherLinks() {
        channel.sendBatch(copy);
        channel.deliverSenderMessages();
        byte[] plain = MessageType.BATCHES.startMessage().writeByte(0).toByteArray();

        channel.assembler.onMessage(new RecordingLink(2), new ByteReader(plain));

        assertThat(channel.deliveredMessages).containsExactly(plain);
    }

    @Test
    void oneCopyCompletesTheMessagesOfOverlappingSubscriptions() {
        byte[] expected = channel.sendBatch(copy);
        channel.assembler.onMessage(new RecordingLink(2), new ByteReader(channel.toReceiver.messages.getFirst()));
        channel.deliverSenderMessages();

        channel.deliverGatewayCopy(copy);

        assertThat(channel.deliveredMessages).containsExactly(expected, expected);
    }

    @Test
    void aCopyWithTheSameSequenceNumberAndOtherRecordsIsNotUsed() {
        ChunkCopy damagedCopy = ChunkChannel.createCopy(1, copy.chunk().length());
        damagedCopy.chunk().bytes()[0] ^= 1;
        channel.deliverGatewayCopy(damagedCopy);
        byte[] expected = channel.sendBatch(copy);
        channel.deliverSenderMessages();

        channel.fetchAfter(FETCH_DELAY_NANOS);
        channel.deliverSenderMessages();

        assertThat(channel.deliveredMessages).containsExactly(expected);
    }

    @Test
    void aMissingChunkIsFetchedOnceAtTheReturnedDeadline() {
        channel.sendBatch(copy);
        channel.deliverSenderMessages();
        long nowNanos = channel.runtime.getNanoTime();

        assertThat(channel.assembler.doWork(nowNanos)).isEqualTo(nowNanos + FETCH_DELAY_NANOS);
        assertThat(channel.toSender.messages).isEmpty();
        channel.assembler.doWork(nowNanos + FETCH_DELAY_NANOS);
        channel.assembler.doWork(nowNanos + SECOND);

        assertThat(channel.toSender.messages).hasSize(1);
    }

    @Test
    void aFetchOfManyChunksIsSplitAtTheMessageLimit() {
        channel.toSender.maxMessageBytes = 100;
        for (int number = 1; number <= 50; number++) {
            channel.sendBatch(channel.cacheCopy(number));
        }
        channel.deliverSenderMessages();

        channel.assembler.doWork(channel.runtime.getNanoTime() + FETCH_DELAY_NANOS);

        assertThat(channel.toSender.messages).allMatch(message -> message.length <= 100);
        channel.fetchAfter(0);
        channel.deliverSenderMessages();
        assertThat(channel.deliveredMessages).hasSize(50);
    }

    @Test
    void anUnavailableChunkClosesTheLinkAndDropsTheMessagesAfterIt() {
        channel.sendBatch(copy);
        channel.sendBatch();
        channel.deliverSenderMessages();
        expireSenderCache();

        channel.fetchAfter(0);
        channel.deliverSenderMessages();
        channel.deliverGatewayCopy(copy);

        assertThat(channel.toSender.isOpen()).isFalse();
        assertThat(channel.deliveredMessages).isEmpty();
    }

    @Test
    void anUnavailableChunkThatHasArrivedMeanwhileKeepsTheLinkOpen() {
        byte[] expected = channel.sendBatch(copy);
        channel.deliverSenderMessages();
        expireSenderCache();
        channel.sendBatch(channel.cacheCopy(3));
        channel.fetchAfter(0);

        channel.deliverGatewayCopy(copy);
        channel.deliverSenderMessages();

        assertThat(channel.toSender.isOpen()).isTrue();
        assertThat(channel.deliveredMessages).containsExactly(expected);
    }

    @Test
    void aClosedLinkDeliversNoQueuedMessage() {
        channel.sendBatch(copy);
        channel.deliverSenderMessages();
        channel.toSender.close();

        channel.deliverGatewayCopy(copy);

        assertThat(channel.deliveredMessages).isEmpty();
    }

    @Test
    void theQueueOfAClosedLinkIsReleased() {
        channel.sendBatch(copy);
        channel.deliverSenderMessages();
        channel.toSender.close();

        channel.assembler.onClosed(channel.toSender);

        assertThat(channel.assembler.doWork(channel.runtime.getNanoTime())).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void aQueueOverItsLimitClosesTheLink() {
        channel.sendBatch(copy);
        for (int count = 1; count < MAX_QUEUED_MESSAGES; count++) {
            channel.toReceiver.send(MessageType.BATCHES.startMessage());
        }
        channel.deliverSenderMessages();
        assertThat(channel.toSender.isOpen()).isTrue();

        channel.sendBatch();
        channel.deliverSenderMessages();

        assertThat(channel.toSender.isOpen()).isFalse();
        assertThat(channel.deliveredMessages).isEmpty();
    }

    @Test
    void aQueueOverItsByteLimitClosesTheLink() {
        channel.sendBatch(copy);
        channel.deliverSenderMessages();
        byte[] large = Arrays.copyOf(MessageType.BATCHES.startMessage().toByteArray(), 3 << 20);
        channel.assembler.onMessage(channel.toSender, new ByteReader(large));
        assertThat(channel.toSender.isOpen()).isTrue();

        channel.assembler.onMessage(channel.toSender, new ByteReader(large));

        assertThat(channel.toSender.isOpen()).isFalse();
    }

    /** The cache drops old chunks when it gets a new one. */
    private void expireSenderCache() {
        channel.harness.runFor(2 * SECOND);
        channel.cacheCopy(2);
    }
}
