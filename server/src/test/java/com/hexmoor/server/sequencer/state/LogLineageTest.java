package com.hexmoor.server.sequencer.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.HistoryMark;
import com.hexmoor.server.messages.LogBranches;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LogLineageTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final LogLineage root = LogLineage.EMPTY.addBranch(0, random);

    @Test
    void markOfAnyAgeIsChecked() {
        HistoryMark kept = root.toLogBranches().createMark(1);
        HistoryMark lost = root.toLogBranches().createMark(2);
        LogLineage lineage = root;
        for (int position = 1; position <= 1000; position++) {
            lineage = lineage.addBranch(position, random);
        }

        assertThat(lineage.toLogBranches().contradicts(kept)).isFalse();
        assertThat(lineage.toLogBranches().contradicts(lost)).isTrue();
    }

    @Test
    void positionsBeforeTheFirstRecordedBranchAcceptOnlyTheirOwnMarks() {
        LogLineage restored = LogLineage.EMPTY.addBranch(10, random);
        HistoryMark kept = restored.toLogBranches().createMark(5);
        HistoryMark lost = restored.toLogBranches().createMark(8);
        LogBranches later = restored.addBranch(10, random).addBranch(7, random).toLogBranches();

        assertThat(later.contradicts(kept)).isFalse();
        assertThat(later.contradicts(lost)).isTrue();
        assertThat(later.contradicts(root.toLogBranches().createMark(5))).isTrue();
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
