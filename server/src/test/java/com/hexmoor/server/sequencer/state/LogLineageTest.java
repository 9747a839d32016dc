package com.hexmoor.server.sequencer.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LogLineageTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final LogLineage root = LogLineage.createRoot(0, random);

    @Test
    void lineageKeepsTheNewestBranches() {
        LogLineage lineage = root;
        for (int position = 1; position <= LogLineage.MAX_BRANCH_COUNT + 10; position++) {
            lineage = lineage.addBranch(position, random);
        }

        assertThat(lineage.branches()).hasSize(LogLineage.MAX_BRANCH_COUNT);
        assertThat(lineage.branches().getFirst().startPosition()).isEqualTo(11);
    }

    @Test
    void restartsWithoutOperationsDoNotGrowTheLineage() {
        assertThat(root.addBranch(5, random).addBranch(5, random).branches()).hasSize(2);
    }

    @Test
    void branchTimesOfThePreviousReleaseAreIgnored() {
        var in = new ByteReader(new ByteWriter()
                .writeVarint(1)
                .writeLong(7)
                .writeVarint(3)
                .writeVarint(500)
                .toByteArray());

        assertThat(LogLineage.decode(in).branches()).containsExactly(new LogLineage.Branch(7, 3));
        assertThat(in.hasRemaining()).isFalse();
    }
}
