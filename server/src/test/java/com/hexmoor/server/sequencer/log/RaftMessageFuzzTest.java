package com.hexmoor.server.sequencer.log;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.hexmoor.server.messages.Fuzzing;
import com.hexmoor.server.sequencer.raft.RaftMessage;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class RaftMessageFuzzTest {
    static Stream<byte[]> listMessages() {
        LogEntry entry = LogEntry.create(LogEntry.createBuffer(8).writeLong(5), 3, 2, 1, 1, 0, 0);
        return Stream.<RaftMessage>of(
                        new RaftMessage.VoteRequest(3, true, 9, 2),
                        new RaftMessage.Append(3, 1, 1, 1, 1, 1, 1, 2, List.of(entry)),
                        new RaftMessage.AppendReply(3, 1, 1, true, 2, true, DiskSpace.SUFFICIENT))
                .flatMap(message -> Fuzzing.listVariants(message::encode));
    }

    @MethodSource("listMessages")
    @FuzzTest(maxDuration = "1m")
    void messageIsDecodedOrMalformed(byte[] input) {
        Fuzzing.checkDecoder(input, in -> RaftMessage.decode(in.readByte(), in));
    }
}
