package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An idle cluster starts from format version 2 while its archive lacks the segments that its id runs refer to. */
class IdVerificationTest {
    private static final String PROMISE = "no replica is verifying its ids";
    private static final String FIRST_SEGMENT_KEY = "ledgers/USD/history/00000000/0000000000000000.segment";

    private final SimulationContext context;
    private final Map<String, byte[]> objects;
    private final Map<String, byte[]> removedSegments = new TreeMap<>();

    IdVerificationTest() throws IOException {
        context = new FormatFixture(
                        Path.of(System.getProperty("hexmoor.checkout"), "testing/src/test/fixtures/format-v2"))
                .loadCluster();
        objects = context.getCluster().getArchive().getObjects();
        // The simulated wall clock must pass the time of the fixture's last batch.
        context.getScheduler().runFor(60 * SECOND);
        removeSegments();
        context.getCluster().getMachines().forEach(machine -> machine.start(NodeFactory::createNode));
        context.getScheduler().runFor(20 * SECOND);
        assertThat(listVerificationProblems()).isNotEmpty();
    }

    @Test
    void idleLedgerDoesNotRepeatTheVerificationAfterARestart() {
        objects.putAll(removedSegments);
        context.getScheduler().runFor(60 * SECOND);
        assertThat(listVerificationProblems()).isEmpty();

        removeSegments();
        for (SimulatedMachine machine :
                context.findMachines(node -> !node.ledgers().isEmpty())) {
            machine.losePower();
            machine.start(NodeFactory::createNode);
            context.getScheduler().runFor(5 * SECOND);
        }
        assertThat(listVerificationProblems()).as(PROMISE).isEmpty();
    }

    @Test
    void verificationEndsAlthoughArchivedSegmentsAreLost() {
        context.getScheduler().runFor(300 * SECOND);
        assertThat(listVerificationProblems()).as(PROMISE).isEmpty();
    }

    @Test
    void statusWarnsOfASegmentThatTheVerificationSkips() {
        misplaceFirstSegment("", ".receipt", ".confirmation");
        restartAndRequireWarning(150, "the verification reports the segment");
    }

    @Test
    void scrubReportsADamagedSegment() {
        objects.putAll(removedSegments);
        objects.get(FIRST_SEGMENT_KEY)[40] ^= 1;
        restartAndRequireWarning(150, "the verification reports the segment");
        restartAndRequireWarning(660, "the scrub reports the segment");
    }

    @Test
    void scrubReportsAnotherLedgersSegment() {
        misplaceFirstSegment("");
        restartAndRequireWarning(150, "the verification reports the segment");
        restartAndRequireWarning(660, "the scrub reports the segment");
    }

    @Test
    void scrubReportsAnotherLedgersSegmentWithItsReceipts() {
        misplaceFirstSegment("", ".receipt", ".confirmation");
        restartAndRequireWarning(150, "the verification reports the segment");
        restartAndRequireWarning(660, "the scrub reports the segment");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void verificationEndsWithEverySecondSegmentLost(int firstKeptIndex) {
        List<String> keys = List.copyOf(removedSegments.keySet());
        for (int index = firstKeptIndex; index < keys.size(); index += 2) {
            objects.put(keys.get(index), removedSegments.get(keys.get(index)));
        }
        context.getScheduler().runFor(150 * SECOND);
        assertThat(listVerificationProblems()).as(PROMISE).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {40, -1})
    void verificationEndsAlthoughArchivedSegmentsAreDamaged(int byteOffset) {
        removedSegments.values().forEach(content -> content[Math.floorMod(byteOffset, content.length)] ^= 1);
        objects.putAll(removedSegments);
        context.getScheduler().runFor(60 * SECOND);
        assertThat(listVerificationProblems()).isNotEmpty();

        context.getScheduler().runFor(90 * SECOND);
        assertThat(listVerificationProblems()).as(PROMISE).isEmpty();
    }

    /** Without receipts only the catalog contradicts the object, and without the adjacent segment only its receipt does. */
    @ParameterizedTest
    @ValueSource(strings = {".*\\.segment\\.(receipt|confirmation)", "ledgers/USD/.*1\\.segment"})
    void verificationEndsAlthoughAnArchivedSegmentIsAnotherLedgers(String lostKeyPattern) {
        String key = "ledgers/USD/history/00000000/0000000000000000.segment";
        objects.putAll(removedSegments);
        objects.put(key, removedSegments.get(key.replace("USD", "EUR")));
        assertThat(objects.keySet().removeIf(name -> name.matches(lostKeyPattern)))
                .isTrue();
        context.getScheduler().runFor(60 * SECOND);
        assertThat(listVerificationProblems()).isNotEmpty();

        context.getScheduler().runFor(90 * SECOND);
        assertThat(listVerificationProblems()).as(PROMISE).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void verificationSkipsNoRecordOfAnUnavailableArchive(boolean isUnmounted) {
        if (isUnmounted) {
            context.getCluster().getArchive().setStoreState(Archive.StoreState.PROVISIONAL);
        } else {
            context.getCluster().getArchive().setFailureProbability(1);
        }
        List<String> expected = listVerificationProblems();
        context.getScheduler().runFor(150 * SECOND);
        assertThat(listVerificationProblems()).isEqualTo(expected);
    }

    /** Overwrites the objects of USD's first segment that have keySuffixes with those of EUR. */
    private void misplaceFirstSegment(String... keySuffixes) {
        objects.putAll(removedSegments);
        for (String suffix : keySuffixes) {
            objects.put(FIRST_SEGMENT_KEY + suffix, objects.get(FIRST_SEGMENT_KEY.replace("USD", "EUR") + suffix));
        }
    }

    /** The restart resets the count of damaged objects on USD's replicas. Their scrub starts 600 s later. */
    private void restartAndRequireWarning(int waitSeconds, String description) {
        List<SimulatedMachine> replicas =
                context.findMachines(node -> node.ledgers().contains(0));
        for (SimulatedMachine machine : replicas) {
            machine.crash();
            machine.start(NodeFactory::createNode);
        }
        context.getScheduler().runFor(waitSeconds * SECOND);

        assertThat(listVerificationProblems()).as(PROMISE).isEmpty();
        assertThat(replicas)
                .as(description)
                .isNotEmpty()
                .allMatch(machine ->
                        machine.getStatus().warnings().contains("the archive has had missing or damaged objects: USD"));
    }

    private void removeSegments() {
        for (String key : List.copyOf(objects.keySet())) {
            if (key.endsWith(".segment")) {
                removedSegments.put(key, objects.remove(key));
            }
        }
    }

    private List<String> listVerificationProblems() {
        return context.findMachines(node -> !node.ledgers().isEmpty()).stream()
                .flatMap(machine -> machine.getStatus().problems().stream())
                .filter(problem -> problem.contains("is comparing its ids"))
                .toList();
    }
}
