package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;

import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SequencerPlacement;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** An operator who replaces sequencers, cancels replacements, and grows a group of three to five. */
final class SequencerChangeFaults {
    /** An override that only the simulator has: whether the run changes its sequencers. */
    static final String ENABLED_OVERRIDE = "sequencer_changes";

    private static final long SEED_SALT = 211L << 40;
    private static final long SETTINGS_SALT = 223L << 40;
    private static final int FIRST_PORT = 7400;

    private final SimulationContext context;
    private final Reconfiguration reconfiguration;
    private final RandomChoices random;
    private final boolean isEnabled;

    SequencerChangeFaults(
            SimulationContext context, Reconfiguration reconfiguration, long seed, @Nullable String enabledSetting) {
        this.context = context;
        this.reconfiguration = reconfiguration;
        random = new RandomChoices(new SplittableRandom(seed ^ SEED_SALT).split());
        isEnabled = Boolean.parseBoolean(enabledSetting);
    }

    /** Draws the size of the group, and whether it changes. */
    static Map<String, String> drawSettings(long seed) {
        var source = new RandomChoices(new SplittableRandom(seed ^ SETTINGS_SALT).split());
        return Map.of(
                ClusterGenerator.SEQUENCER_COUNT,
                source.drawChance(0.3) ? "5" : "3",
                ENABLED_OVERRIDE,
                Boolean.toString(source.drawChance(0.25)));
    }

    /** Schedules changes within durationNanos, if the run has drawn them. They may overlap. */
    void scheduleIfDrawn(long durationNanos) {
        for (long remaining = isEnabled ? random.drawLogUniform(1, 6) : 0; remaining > 0; remaining--) {
            String id = "sequencer-new" + remaining;
            context.getScheduler().schedule(random.source().nextLong(durationNanos), () -> startChange(id));
        }
    }

    /** Requires that the leader has taken every possible step. It follows {@link Reconfiguration#requireFinished}. */
    void requireFinished() {
        context.requireProgress(
                "a healed cluster finishes its changes of the sequencers",
                60 * SECOND,
                () -> SequencerPlacement.findSurplusSequencer(getLayout()).isEmpty()
                        && SequencerPlacement.findPromotableLearners(getLayout())
                                .isEmpty(),
                () -> getLayout().sequencerChange().toString());
        long removedCount = getLayout().removedNodes().stream()
                .filter(index -> getLayout().nodes().get(index).role() == Role.SEQUENCER)
                .count();
        context.getStatistics().addCount("layout.removed_sequencers", removedCount);
        context.getStatistics()
                .addCount("layout.voters_" + getLayout().findVoters().size(), 1);
    }

    private void startChange(String id) {
        NodeConfig sequencer = random.pickElement(getLayout().findSequencers());
        UnaryOperator<Layout> change = switch (random.drawInt(0, 5)) {
            case 0, 1 -> layout -> LayoutChanges.addNode(layout, id, Role.SEQUENCER, sequencer.zone(), id, FIRST_PORT);
            case 2 -> layout -> LayoutChanges.removeNode(layout, sequencer.id());
            default -> layout -> LayoutChanges.replaceSequencer(layout, sequencer.id(), id, id, FIRST_PORT);
        };
        context.getScheduler().trace(() -> "changing the sequencers near " + sequencer.id());
        reconfiguration.changeLayout(change, () -> {});
    }

    private Layout getLayout() {
        return context.getCluster().getConfig().layout();
    }
}
