package com.hexmoor.server.ledger.engine;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.ledger.engine.plan.PlanInput;
import com.hexmoor.server.ledger.engine.plan.PlanPipeline;
import com.hexmoor.server.ledger.engine.plan.PlanRunner;
import com.hexmoor.server.ledger.engine.plan.ResultApplier;
import com.hexmoor.server.ledger.engine.plan.SliceParser;
import com.hexmoor.server.ledger.engine.plan.WorkerSelector;
import com.hexmoor.server.ledger.engine.plan.Workspace;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.scheduling.DependencyGraph;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/** Takes slices and history records through the pipeline, splits them at boundaries, and advances the cursor. */
final class InputExecutor {
    final Boundaries boundaries = new Boundaries();
    final UnhashedInput unhashed;

    private final NodeRuntime runtime;
    private final History history;
    private final DependencyGraph graph;
    private final ResultApplier applier;
    private final PlanRunner runner;
    private final PlanPipeline pipeline;
    private final long maxInputBytes;

    private final WorkerSelector selector = new WorkerSelector();
    private final boolean selectsWorkers;
    private final int parallelThreshold;
    private LogCursor cursor = LogCursor.START;
    private long markedPosition;
    private long lastOperationPosition;

    InputExecutor(
            NodeRuntime runtime,
            History history,
            DependencyGraph graph,
            ResultApplier applier,
            PlanRunner runner,
            PlanPipeline pipeline) {
        this.runtime = runtime;
        this.history = history;
        this.graph = graph;
        this.applier = applier;
        this.runner = runner;
        this.pipeline = pipeline;
        maxInputBytes = runtime.getMemoryBytes() / 512;
        Settings settings = runtime.getCluster().settings();
        unhashed = new UnhashedInput(settings.get(SettingKeys.RESTORED_POSITION));
        parallelThreshold = LedgerEngine.getParallelThreshold(settings);
        // Timing both ways saves CPU where workers gain nothing, so turn it on for hosts with no idle cores. It is off
        // because it kept saturated replicas from their workers; see journal/worker-threads.md.
        selectsWorkers = settings.get(SettingKeys.ADAPTIVE_WORKERS).equals("on");
    }

    LogCursor getCursor() {
        return cursor;
    }

    long getDecidedPosition() {
        long oldestPosition = graph.getOldestUndecidedPosition();
        return oldestPosition == 0 ? cursor.position() : oldestPosition - 1;
    }

    long getLastOperationPosition() {
        return lastOperationPosition;
    }

    void restoreCursor(LogCursor restored) {
        cursor = restored;
        markedPosition = cursor.position();
        lastOperationPosition = cursor.position();
        boundaries.skipThrough(cursor.position());
    }

    boolean crossesBoundary(LogCursor end) {
        return end.position() + 1 >= boundaries.getLimitPosition();
    }

    void executeSlices(List<SliceInput> slices, boolean mayUseWorkers) {
        Workspace workspace = Workspace.getCurrent();
        var steps = new ArrayList<SliceStep>(slices.size());
        long startPosition = cursor.position();
        int byteCount = 0;
        for (SliceInput slice : slices) {
            steps.add(new SliceStep(slice, startPosition, workspace.getInput(steps.size())));
            startPosition = slice.end().position();
            byteCount += slice.items().getRemaining();
        }
        runSteps(steps, mayUseWorkers ? byteCount / LedgerEngine.TYPICAL_ITEM_BYTES : 0);
        // Only a slice that comes alone stops at a boundary.
        for (SliceStep step = steps.getLast(); step.parser.hasRemaining(); ) {
            boundaries.notifyThrough(step.parser.getNextPosition() - 1);
            int remainingCount = step.slice.items().getRemaining() / LedgerEngine.TYPICAL_ITEM_BYTES;
            runSteps(steps, mayUseWorkers ? remainingCount : 0);
        }
        workspace.trimInputs(steps.size(), maxInputBytes);
    }

    /** knownOutcomes gives the outcome with which a record is executed, which may be UNDECIDED. */
    void executeRecords(
            byte[] bytes,
            int offset,
            int length,
            boolean inHistory,
            long repairNanos,
            boolean mayUseWorkers,
            ToIntFunction<HistoryRecord> knownOutcomes) {
        Workspace workspace = Workspace.getCurrent();
        PlanInput input = workspace.getInput(0).reset(bytes, inHistory, repairNanos);
        var record = new HistoryRecord();
        LogCursor end = cursor;
        for (int start = offset, next; start < offset + length; start = next) {
            next = record.parse(bytes, start);
            if (record.position <= cursor.position()) {
                continue;
            }
            if (record.isMark()) {
                end = record.getCursor();
            } else {
                splitInputBefore(input, record.position);
                input.addOperation(
                        record.position,
                        record.timeMillis,
                        knownOutcomes.applyAsInt(record),
                        record.payloadOffset,
                        record.payloadLength);
            }
        }
        runSteps(List.of(new ParsedStep(input)), mayUseWorkers ? input.count : 0);
        finishInput(input, end);
        workspace.trimInputs(1, maxInputBytes);
    }

    void applyResults(ByteReader results) {
        applyResults(results, 0, Long.MAX_VALUE);
    }

    void markCursor() {
        if (markedPosition < cursor.position()) {
            history.appendMark(cursor);
            markedPosition = cursor.position();
        }
    }

    private void applyResults(ByteReader results, long afterPosition, long throughPosition) {
        applier.addResults(results, afterPosition, throughPosition);
        runner.completeResults();
    }

    /** Executes the input so far, and notifies the listeners, if a boundary lies before position. */
    private void splitInputBefore(PlanInput parsed, long position) {
        if (position >= boundaries.getLimitPosition()) {
            pipeline.runInline(List.of(new ParsedStep(parsed)));
            boundaries.notifyThrough(position - 1);
        }
    }

    /** parallelOperationCount estimates the steps' size, and is 0 if workers must not be used. */
    private void runSteps(List<? extends PlanPipeline.Step> steps, int parallelOperationCount) {
        boolean isLarge = parallelOperationCount >= parallelThreshold
                && runtime.getWorkers().getWorkerCount() > 1;
        long startNanos = isLarge ? runtime.getNanoTime() : 0;
        if (isLarge && selector.prefersWorkers()) {
            pipeline.runOnWorkers(steps, parallelOperationCount);
        } else {
            pipeline.runInline(steps);
        }
        if (isLarge && selectsWorkers) {
            selector.recordInput(parallelOperationCount, runtime.getNanoTime() - startNanos);
        }
    }

    /** Moves the cursor to end; executed must be empty. */
    private void finishInput(PlanInput executed, LogCursor end) {
        splitInputBefore(executed, end.position() + 1);
        unhashed.finishInput(cursor, end);
        cursor = end;
        if (executed.inHistory) {
            markedPosition = end.position();
        } else if (lastOperationPosition > markedPosition) {
            markCursor();
        }
        executed.releaseBytes();
    }

    /** Executes the operations that are in an input, and empties it. */
    private class ParsedStep implements PlanPipeline.Step {
        final PlanInput stepInput;

        ParsedStep(PlanInput stepInput) {
            this.stepInput = stepInput;
        }

        @Override
        public PlanInput getInput() {
            return stepInput;
        }

        @Override
        public void parseInput() {
            stepInput.reserveRecords(history);
        }

        @Override
        public void afterPlans() {
            if (stepInput.count > 0) {
                unhashed.addOperations(cursor, stepInput);
                lastOperationPosition = stepInput.positions[stepInput.count - 1];
                stepInput.count = 0;
            }
        }
    }

    private final class SliceStep extends ParsedStep {
        private final SliceInput slice;
        private final SliceParser parser;

        /** Results through this position are applied before any slice of the same call, and the others after this slice. */
        private final long executedPosition = cursor.position();

        private boolean hasAppliedEarlyResults;
        private boolean hasLaterResults;

        SliceStep(SliceInput slice, long startPosition, PlanInput emptyInput) {
            super(emptyInput.reset(slice.items().getArray(), false, slice.repairNanos()));
            this.slice = slice;
            parser = new SliceParser(slice.items(), startPosition, emptyInput, history);
        }

        @Override
        public void parseInput() {
            parser.parseBefore(boundaries.getLimitPosition());
        }

        @Override
        public void beforePlans() {
            if (!hasAppliedEarlyResults) {
                hasAppliedEarlyResults = true;
                applier.addResults(slice.results(), 0, executedPosition);
                hasLaterResults = applier.hasSkippedLaterResults();
                graph.resolveDecidedChecks();
            }
        }

        @Override
        public void afterPlans() {
            super.afterPlans();
            if (parser.hasRemaining()) {
                return;
            }
            finishInput(stepInput, slice.end());
            if (hasLaterResults) {
                applyResults(slice.results(), executedPosition, Long.MAX_VALUE);
            }
            slice.onExecuted().run();
        }
    }
}
