package com.hexmoor.server.sequencer.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.sequencer.archive.LineageReport;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LogLineageTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final LogLineage root = new LogLineage(List.of(new LogLineage.Branch(1, 0)));

    @Test
    void stateOfAnotherBranchConflictsOnlyAfterTheFork() {
        LogLineage continued = root.addBranch(20, random);
        LogLineage abandoned = root.addBranch(10, random);

        assertThat(continued.isConflicting(10, abandoned.createTag(10))).isFalse();
        assertThat(continued.isConflicting(11, abandoned.createTag(11))).isTrue();
        assertThat(continued.isConflicting(20, root.createTag(20))).isFalse();
        assertThat(continued.isConflicting(21, root.createTag(21))).isTrue();
        assertThat(continued.hasBranchAfter(10, abandoned.createTag(10))).isTrue();
        assertThat(continued.hasBranchAfter(10, root.createTag(10))).isTrue();
        assertThat(continued.hasBranchAfter(20, continued.createTag(20))).isFalse();
        assertThat(continued.findForkPosition(abandoned)).isEqualTo(10);
    }

    @Test
    void boundedLineageConflictsWithNoAncestor() {
        var ancestors = new ArrayList<>(List.of(root));
        for (int position = 1; position <= LogLineage.MAX_BRANCH_COUNT + 10; position++) {
            ancestors.add(ancestors.getLast().addBranch(position, random));
        }
        LogLineage last = ancestors.getLast();

        assertThat(last.branches()).hasSize(LogLineage.MAX_BRANCH_COUNT);
        for (int index = 0; index < ancestors.size(); index++) {
            assertThat(last.isConflicting(index + 1, ancestors.get(index).createTag(index + 1)))
                    .isFalse();
        }
        assertThat(last.findForkPosition(ancestors.get(100))).isEqualTo(101);
    }

    @Test
    void restartsWithoutOperationsDoNotGrowTheLineage() {
        assertThat(root.addBranch(5, random).addBranch(5, random).branches()).hasSize(2);
    }

    /** In a rolling upgrade, a leader of an earlier build uploads states without a tag, and its segments lack the lineage. */
    @Test
    void unknownBranchConflictsWithNothing() {
        LogLineage lineage = root.addBranch(10, random);

        assertThat(lineage.isConflicting(20, LogLineage.Tag.UNKNOWN)).isFalse();
        assertThat(lineage.hasBranchAfter(20, LogLineage.Tag.UNKNOWN)).isFalse();
        assertThat(LogLineage.EMPTY.addBranch(30, random).isConflicting(20, lineage.createTag(20)))
                .isFalse();
        assertThat(LogLineage.EMPTY.hasBranchAfter(10, lineage.createTag(10))).isFalse();
    }

    @Test
    void branchExcludesOnlyLaterPositionsThatAreOlderThanItsFirstBatch() {
        LogLineage started = root.addBranch(10, random);
        LogLineage lineage = started.addBatch(10, 500).addBatch(15, 900);
        LogLineage.Branch branch = lineage.branches().getLast();

        assertThat(branch.excludesRecord(11, 499)).isTrue();
        assertThat(branch.excludesRecord(11, 500)).isFalse();
        assertThat(branch.excludesRecord(10, 499)).isFalse();
        assertThat(started.addBatch(15, 900)).isEqualTo(started);
        assertThat(lineage.findForkPosition(started)).isEqualTo(Long.MAX_VALUE);
        assertThat(lineage.listBranchesAfter(List.of(root.createTag(10)))).containsExactly(branch);
        assertThat(lineage.listBranchesAfter(List.of(started.createTag(10)))).isEmpty();
    }

    @Test
    void firstTimesAreOptionalInTheEncoding() {
        LogLineage lineage = root.addBatch(0, 500);
        byte[] encoded = lineage.encode(new ByteWriter()).toByteArray();
        byte[] withoutTimes =
                new ByteWriter().writeVarint(1).writeLong(1).writeVarint(0).toByteArray();

        assertThat(encoded).startsWith(withoutTimes);
        assertThat(LogLineage.decode(new ByteReader(encoded)))
                .isEqualTo(lineage)
                .isNotEqualTo(root);
        assertThat(LogLineage.decode(new ByteReader(withoutTimes))).isEqualTo(root);
    }

    @Test
    void reportFollowsTheRollbackResultAndIsOptional() {
        var expected = new LineageReport(7, root.addBranch(10, random));
        var absent = new LineageReport(0, LogLineage.EMPTY);
        var message = new ByteWriter();
        assertThat(LineageReport.decode(new ByteReader(message.toByteArray()))).isEqualTo(absent);

        message.writeBoolean(true)
                .writeBoolean(false)
                .writeVarint(7)
                .writeBoolean(true)
                .writeBoolean(true)
                .writeVarint(300);
        message.writeVarint(1).writeLong(99).writeVarint(2).writeVarint(3);
        assertThat(LineageReport.decode(new ByteReader(message.toByteArray()))).isEqualTo(absent);

        assertThat(LineageReport.decode(new ByteReader(expected.encode(message).toByteArray())))
                .isEqualTo(expected);
    }
}
