package com.hexmoor.server.ledger.query;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.accounts.AccountVisitor;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.ids.IdIndex;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.objects.tree.LocalTree;
import com.hexmoor.server.runtime.NodeRuntime;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A replica with a real history and real queries, whose execution is copied from a {@link ModelLog}. */
final class ModelReplica implements ReplicaView {
    final ReplicaQueries queries;
    final @Nullable LedgerObjects objects;
    int captureCount;
    long captureBytes = 1 << 20;
    /** The position whose outcome is never stored, as after a flipped bit. */
    long lostOutcomePosition;
    /** Whether a duplicate's outcome must be read from its original's record. */
    boolean storesRepeats;

    private final ModelLog log;
    private final int ledger;
    private final History history;
    private final Set<Long> positions = new HashSet<>();
    /** The operations that were decided before an earlier one. */
    private final Set<Long> earlyPositions = new HashSet<>();

    private long executedPosition;
    private long decidedPosition;

    ModelReplica(NodeRuntime runtime, ModelLog log, int ledger, QueryQueues queues) {
        this.log = log;
        this.ledger = ledger;
        history = new History(runtime, "history-" + ledger, 0);
        objects = runtime.getArchive() == null
                ? null
                : new LedgerObjects(
                        runtime.getArchive(),
                        runtime.getCluster().ledgers().get(ledger),
                        new LocalTree(runtime.getDisk(), "history-" + ledger));
        queries = new ReplicaQueries(runtime, this, objects, queues);
    }

    void advance(long newExecutedPosition, long newDecidedPosition) {
        while (executedPosition < newExecutedPosition) {
            ModelLog.Item item = log.items.get((int) executedPosition++);
            if (item.operation().findParticipant(ledger) >= 0) {
                ByteWriter payload = item.encodePayload();
                history.write(
                        history.reserve(item.position(), item.timeMillis(), payload.getLength()),
                        payload.getArray(),
                        0);
                history.setPreviousTermsAt(item.position(), item.previousTerms());
                history.setOriginalAt(item.position(), item.originalPosition(), 0);
                positions.add(item.position());
            }
            if (executedPosition % 37 == 0 || executedPosition == newExecutedPosition) {
                history.appendMark(new LogCursor(executedPosition, 0));
            }
        }
        while (decidedPosition < newDecidedPosition) {
            ModelLog.Item item = log.items.get((int) decidedPosition++);
            if (positions.contains(item.position())
                    && item.position() != lostOutcomePosition
                    && !earlyPositions.contains(item.position())) {
                boolean isRepeat = storesRepeats && item.originalPosition() != 0;
                history.setOutcomeAt(item.position(), isRepeat ? Outcome.REPEAT : item.outcome());
            }
        }
    }

    /** Decides the executed operations after position, and leaves the decided position as it is. */
    void decideOperationsAfter(long position) {
        for (ModelLog.Item item : log.items.subList((int) position, (int) executedPosition)) {
            if (positions.contains(item.position())) {
                history.setOutcomeAt(item.position(), item.outcome());
                earlyPositions.add(item.position());
            }
        }
    }

    long doWork(long nowNanos) {
        return Math.min(queries.doWork(nowNanos), history.doWork(nowNanos, decidedPosition));
    }

    @Override
    public int getLedger() {
        return ledger;
    }

    @Override
    public History getHistory() {
        return history;
    }

    @Override
    public long getExecutedPosition() {
        return executedPosition;
    }

    @Override
    public long getDecidedPosition() {
        return decidedPosition;
    }

    @Override
    public boolean isUndecided(long position) {
        return position > decidedPosition && !earlyPositions.contains(position);
    }

    /** The model's ids are the positions of their first use. */
    @Override
    public void lookUpId(long principal, long idHigh, long idLow, BooleanSupplier isCancelled, LongConsumer onResult) {
        onResult.accept(principal == ModelLog.PRINCIPAL && positions.contains(idLow) ? idLow : IdIndex.NOT_FOUND);
    }

    @Override
    public void captureAccounts(AccountVisitor visitor, Consumer<CaptureExtent> onCaptured) {
        var accounts = new ArrayList<>(log.computeAccounts(ledger, executedPosition, position -> !isUndecided(position))
                .values());
        Collections.shuffle(accounts, new Random(++captureCount));
        for (AccountRecord account : accounts) {
            visitor.visitAccount(account);
        }
        onCaptured.accept(createExtent());
    }

    @Override
    public CapturedBalance captureBalance(long account) {
        AccountRecord current = log.computeAccounts(ledger, executedPosition, position -> !isUndecided(position))
                .get(account);
        return new CapturedBalance(
                current == null ? OptionalLong.empty() : OptionalLong.of(current.balance()), createExtent());
    }

    private CaptureExtent createExtent() {
        return new CaptureExtent(
                executedPosition,
                positions.stream()
                        .mapToLong(Long::longValue)
                        .filter(this::isUndecided)
                        .sorted()
                        .toArray());
    }

    @Override
    public long getAccountCount() {
        return log.computeAccounts(ledger, executedPosition).size();
    }

    @Override
    public long getCaptureBytes() {
        return captureBytes;
    }

    @Override
    public BigInteger getIssued() {
        return log.computeAccounts(ledger, executedPosition, position -> !isUndecided(position)).values().stream()
                .map(account -> BigInteger.valueOf(account.balance()))
                .reduce(BigInteger.ZERO, BigInteger::add);
    }
}
