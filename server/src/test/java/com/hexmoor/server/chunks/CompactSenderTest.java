package com.hexmoor.server.chunks;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;

/** The records that a receiver may lack are sent in full. All durations are on the simulated clock. */
class CompactSenderTest {
    private final ChunkChannel channel = new ChunkChannel();

    @Test
    void aChunkIsSentInFullToANodeThatIsNoRecipient() {
        var copy = new ChunkCopy(new BitSet(), ChunkChannel.createCopy(1, 100).chunk());
        channel.senderCache.addCopy(copy);

        checkSentInFull(copy);
    }

    @Test
    void anOldChunkIsSentInFull() {
        ChunkCopy copy = channel.cacheCopy(1);
        channel.harness.runFor(200 * MILLISECOND);

        checkSentInFull(copy);
    }

    @Test
    void aChunkBeyondTheByteLimitOfTheCacheIsSentInFull() {
        ChunkCopy copy = channel.cacheCopy(1);
        // The simulated heap gives the cache its minimum size of 1 MiB.
        for (int sequenceNumber = 2; sequenceNumber <= 5; sequenceNumber++) {
            channel.senderCache.addCopy(ChunkChannel.createCopy(sequenceNumber, 256 << 10));
        }

        checkSentInFull(copy);
    }

    private void checkSentInFull(ChunkCopy copy) {
        byte[] expected = channel.sendBatch(copy);
        assertThat(channel.toReceiver.messages).containsExactly(expected);
    }
}
