package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.model.LedgerCreation;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.ledger.history.ArchivedRecords;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.schema.LedgerRoot;
import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.simulation.LogEvent;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.testing.history.PromiseViolation;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** On a healed cluster: requires the archive alone to hold every ledger's part of the published order. */
final class ArchiveCheck {
    private static final long TIMEOUT_NANOS = 60 * SECOND;
    private static final long POLL_INTERVAL_NANOS = 200 * MILLISECOND;
    private static final String PROMISE = "the archive holds the whole history";
    private static final Pattern ROOT_KEY =
            Pattern.compile("ledgers/(?<ledger>[^/]+)/roots/(?<generation>[0-9a-f]{16})-");

    private record Item(long position, boolean isApplied) {}

    private final SimulationContext context;
    private final Supervisor supervisor;
    private final SimulatedArchive store;

    ArchiveCheck(SimulationContext context, Supervisor supervisor, SimulatedArchive store) {
        this.store = store;
        this.context = context;
        this.supervisor = supervisor;
    }

    void requireHistories(List<LogEntry> log) {
        for (LogEvent event : context.getCluster().getLogEvents()) {
            PromiseViolation.require(
                    !event.name().equals("archive_conflict")
                            || involvesDamagedMachine(event)
                            || rejectsReplacementOfLostTree(event),
                    "sealed segments are equal on all replicas",
                    event::toString);
        }
        long deadlineNanos = context.getScheduler().getNowNanos() + TIMEOUT_NANOS;
        for (int ledger = 0; ledger < context.getLedgers().getCodes().size(); ledger++) {
            for (String problem = compareHistory(ledger, log); problem != null; problem = compareHistory(ledger, log)) {
                if (context.getScheduler().getNowNanos() > deadlineNanos) {
                    throw context.createViolation(PROMISE, problem);
                }
                context.getScheduler().runFor(POLL_INTERVAL_NANOS);
            }
        }
    }

    /** Returns whether the verifier that logged conflict, or the proposer that it names, has diverged or lost data. */
    private boolean involvesDamagedMachine(LogEvent conflict) {
        return context.findMachines(node -> node.index() == conflict.nodeIndex() || isProposer(node, conflict)).stream()
                .anyMatch(supervisor::isDamaged);
    }

    private boolean rejectsReplacementOfLostTree(LogEvent conflict) {
        return context.getCluster().getLogEvents().stream()
                .anyMatch(event -> explainsConflict(event, conflict)
                        && isProposer(
                                context.getCluster()
                                        .getMachine(event.nodeIndex())
                                        .getConfig(),
                                conflict));
    }

    /**
     * A replica that cannot read the committed tree proposes a new one, which a verifier that has the tree must reject. Returns
     * whether event is such a loss before conflict, and the rejected root is a later generation of the same ledger.
     */
    static boolean explainsConflict(LogEvent event, LogEvent conflict) {
        if (!event.name().equals("archive_tree_lost")
                || event.timeNanos() > conflict.timeNanos()
                || !conflict.fields().getLast().contains("is not a successor")) {
            return false;
        }
        Matcher lost = ROOT_KEY.matcher(event.fields().getLast());
        Matcher rejected = ROOT_KEY.matcher(conflict.fields().getLast());
        return lost.find()
                && rejected.find()
                && rejected.group("ledger").equals(lost.group("ledger"))
                && rejected.group("generation").compareTo(lost.group("generation")) > 0;
    }

    private static boolean isProposer(NodeConfig node, LogEvent conflict) {
        return conflict.fields().getLast().contains(" proposer=" + node.id() + " ");
    }

    /** Returns why the archive is not complete yet, or null. Wrong records are a violation at once. */
    private @Nullable String compareHistory(int ledger, List<LogEntry> log) {
        ManifestStore.Head head = ManifestStore.findHead(store);
        Manifest manifest = head == null || head.isDamaged() ? null : head.manifest();
        LedgerRoot root =
                manifest == null ? LedgerRoot.getDefaultInstance() : Manifests.getLedgerRoot(manifest, ledger);
        if (!root.hasRoot() || root.getCompletePosition() < log.size()) {
            return "ledger=" + ledger + " ends at position=" + root.getCompletePosition() + " of " + log.size();
        }
        var reader = new ObjectReader(List.of(store));
        var records = new ByteWriter();
        try {
            LedgerTree tree = LedgerTree.load(ObjectRef.fromProto(root.getRoot()), reader::readAll);
            tree.streamEntries(EntryKind.ID_FILE)
                    .forEach(entry -> reader.readAll(entry.objects().getFirst()));
            var archived = new ArchivedRecords(tree, reader);
            var end = new LogCursor(Math.min(log.size(), tree.getEnd().position()), 0);
            for (long position = 0; position < end.position(); ) {
                position = archived.readRecords(position, end, 1 << 12, records);
            }
        } catch (ArchiveException | CorruptDataException unrepaired) {
            return unrepaired.getMessage();
        }
        var actual = new ArrayList<Item>();
        var record = new HistoryRecord();
        for (int offset = 0; offset < records.getLength(); ) {
            offset = record.parse(records.getArray(), offset);
            if (!record.isMark()) {
                actual.add(new Item(record.position, record.outcome == Outcome.COMMITTED));
            }
        }
        List<Item> expected = log.stream()
                .filter(entry -> entry.operation() instanceof LedgerCreation creation
                        ? creation.ledger().equals(context.getLedgers().getCode(ledger))
                        : context.findParticipants(entry.submittedOperation()).contains(ledger))
                .map(entry -> new Item(
                        entry.position(),
                        entry.result().isCommitted() && !entry.result().duplicate()))
                .toList();
        PromiseViolation.requireEqual(expected, actual, PROMISE, () -> "ledger=" + ledger);
        return null;
    }
}
