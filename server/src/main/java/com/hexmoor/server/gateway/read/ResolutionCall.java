package com.hexmoor.server.gateway.read;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.HoldState;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.effect.HoldEffect;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ResolutionAnswer;
import com.hexmoor.protocol.frame.ResolutionItem;
import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.gateway.common.RefusalCause;
import com.hexmoor.server.gateway.submission.OperationValidator;
import com.hexmoor.server.gateway.submission.OutcomeListener;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One request to resolve holds. It takes each hold from the gateway's recent records or from two computations, authorizes the item, and submits a resolution with the hold's legs. The
 * hold's key decides among concurrent resolutions, so the hold's state is read only after a conflict.
 */
final class ResolutionCall {
    /** The items end this long before the call, at most, so that one late item does not hide the others' answers. */
    private static final long MAX_REPLY_MARGIN_NANOS = 100_000_000;

    private final HoldRequests.Services services;
    private final Consumer<ResolutionCall> onWaiting;
    private final PendingCall call;
    private final List<ResolutionItem> items;
    private final QueryCaller caller;
    private final long branchId;
    private final @Nullable ResolutionAnswer[] answers;
    private final ArrayDeque<Resolution> unadmitted = new ArrayDeque<>();

    // Buffers that all calls share.
    private final CommittedHold hold;
    private final Operation decoded;

    private int answerCount;
    private long highestPosition;
    private boolean isWaiting;

    /** After each call of onWaiting, its receiver must call {@link #resumeAdmission} once. */
    ResolutionCall(
            HoldRequests.Services services,
            Consumer<ResolutionCall> onWaiting,
            CommittedHold hold,
            Operation decoded,
            PendingCall call,
            List<ResolutionItem> items) {
        this.services = services;
        this.onWaiting = onWaiting;
        this.hold = hold;
        this.decoded = decoded;
        this.call = call;
        this.items = items;
        QueryCaller whole = call.createCaller();
        long marginNanos = Math.min(
                MAX_REPLY_MARGIN_NANOS,
                (whole.deadlineNanos() - services.runtime().getNanoTime()) / 10);
        caller = new QueryCaller(whole.principal(), whole.deadlineNanos() - marginNanos, whole.isCancelled());
        branchId = services.sequencer().getHistory().getCurrentBranchId();
        answers = new ResolutionAnswer[items.size()];
    }

    void startCall() {
        long lastHoldPosition =
                items.stream().mapToLong(ResolutionItem::holdPosition).max().orElse(0);
        long knownPosition = services.positions().getKnownPosition();
        services.positions()
                .resolvePosition(
                        call, lastHoldPosition <= knownPosition ? knownPosition : Request.LATEST, this::readHolds);
    }

    private void readHolds(long committedPosition) {
        var indexesByLedger = new TreeMap<Integer, List<Integer>>();
        for (int index = 0; index < items.size(); index++) {
            ResolutionItem item = items.get(index);
            if (item.ledger() < 0
                    || item.ledger()
                            >= services.runtime().getCluster().ledgers().size()) {
                failItem(
                        index,
                        OperationValidator.createUnknownLedger(
                                item.ledger(),
                                services.runtime().getCluster().ledgers().size()));
            } else if (item.holdPosition() < 1 || item.holdPosition() > committedPosition) {
                failItem(index, HoldRequests.HOLD_NOT_FOUND);
            } else {
                ByteReader payload = services.recentRecords().findCommittedPayload(item.ledger(), item.holdPosition());
                if (payload != null) {
                    startResolution(index, payload);
                } else {
                    indexesByLedger
                            .computeIfAbsent(item.ledger(), _ -> new ArrayList<>())
                            .add(index);
                }
            }
        }
        if (items.isEmpty()) {
            replyIfComplete();
        }
        admitResolutions();
        indexesByLedger.forEach(this::readRecords);
    }

    private void readRecords(int ledger, List<Integer> indexes) {
        TreeMap<Long, List<Integer>> indexesByPosition = indexes.stream()
                .collect(Collectors.groupingBy(
                        index -> items.get(index).holdPosition(), TreeMap::new, Collectors.toList()));
        Function<List<Long>, List<Integer>> findIndexes = positions -> positions.stream()
                .flatMap(position -> indexesByPosition.getOrDefault(position, List.of()).stream())
                .sorted()
                .toList();
        new HoldRecordReader(
                        services.queries(),
                        ledger,
                        () -> caller,
                        (positions, page) -> onHoldsRead(findIndexes.apply(positions), page),
                        (positions, failure) -> findIndexes.apply(positions).forEach(index -> failItem(index, failure)))
                .readAllRecords(List.copyOf(indexesByPosition.keySet()), () -> {});
    }

    private void onHoldsRead(List<Integer> indexes, RecordPage page) {
        var payloadsByPosition = new HashMap<Long, byte[]>();
        for (RecordPage.Cursor record = page.openCursor(); record.readNext(); ) {
            ByteReader payload = record.wrapPayload();
            payloadsByPosition.put(
                    record.getPosition(),
                    Arrays.copyOfRange(
                            payload.getArray(), payload.getOffset(), payload.getOffset() + payload.getRemaining()));
        }
        for (int index : indexes) {
            byte[] payload = payloadsByPosition.get(items.get(index).holdPosition());
            if (payload == null) {
                failItem(index, HoldRequests.HOLD_NOT_FOUND);
            } else {
                startResolution(index, new ByteReader(payload));
            }
        }
        admitResolutions();
    }

    /** payload is that of the committed operation which the item at index names. */
    private void startResolution(int index, ByteReader payload) {
        Reply.Failure refusal = tryQueueResolution(index, payload);
        if (refusal != null) {
            failItem(index, refusal);
        }
    }

    /** Returns the refusal of the item at index, or null. */
    private Reply.@Nullable Failure tryQueueResolution(int index, ByteReader payload) {
        ResolutionItem item = items.get(index);
        if (!hold.tryLoad(item.holdPosition(), payload, services.sequencer().getTokenTable())) {
            return HoldRequests.UNKNOWN_SUBMITTER;
        }
        Operation operation = hold.operation;
        if (operation.getHoldEffect() != HoldEffect.RESERVE
                || operation.idHigh != item.idHigh()
                || operation.idLow != item.idLow()
                || !hold.isVisibleTo(call.getToken())) {
            return HoldRequests.HOLD_NOT_FOUND;
        }
        if (!hold.allowsResolution(call.getToken(), item.isPost())) {
            return new Reply.Failure(
                    ErrorCode.FORBIDDEN,
                    "only the hold's resolver " + operation.resolver + " may "
                            + (item.isPost() ? "post it" : "void it, or an unscoped admin"));
        }
        byte[] encoded = hold.encodeResolution(item.isPost() ? HoldState.POSTED : HoldState.VOIDED, item.amount());
        String defect = operation.findInvalidValue();
        if (defect != null) {
            return new Reply.Failure(ErrorCode.INVALID_TRANSFER, defect);
        }
        var resolution = new Resolution(index, encoded, operation);
        // A sequenced operation cannot be withdrawn, and the archive can fail at any time.
        if (services.mayNeedArchive().test(operation)) {
            resolution.lookUpFirstResolution(0);
        } else {
            unadmitted.add(resolution);
        }
        return null;
    }

    /** Returns whether it has admitted or refused an item. */
    boolean resumeAdmission() {
        int previousCount = unadmitted.size();
        isWaiting = false;
        admitResolutions();
        return !isWaiting || unadmitted.size() < previousCount;
    }

    private void admitResolutions() {
        while (!isWaiting
                && !unadmitted.isEmpty()
                && !call.isAnswered()
                && call.getConnection().isOpen()) {
            long nowNanos = services.runtime().getNanoTime();
            long remainingNanos = caller.deadlineNanos() - nowNanos;
            Resolution next = unadmitted.element();
            RefusalCause cause = services.submitter()
                    .tryAdmitResolution(
                            call.getConnection(),
                            next.encoded,
                            branchId,
                            (int) Math.max(1, remainingNanos / GatewaySettings.NANOS_PER_MILLI),
                            next);
            if (cause != null && cause.allowsWaiting() && remainingNanos > 0) {
                startWaiting();
                return;
            }
            unadmitted.remove();
            if (cause != null) {
                failItem(next.index, cause.countRefusal());
            }
        }
    }

    private void startWaiting() {
        if (!isWaiting) {
            isWaiting = true;
            onWaiting.accept(this);
        }
    }

    private void failItem(int index, Reply.Failure failure) {
        answerItem(index, new ResolutionAnswer.Failed(failure));
    }

    private void answerItem(int index, ResolutionAnswer answer) {
        answers[index] = answer;
        answerCount++;
        replyIfComplete();
    }

    private void replyIfComplete() {
        if (answerCount == answers.length) {
            call.sendReply(new Reply.Resolutions(
                    highestPosition,
                    Arrays.stream(answers).map(Objects::requireNonNull).toList()));
        }
    }

    /** An authorized item. */
    private final class Resolution implements OutcomeListener {
        final int index;
        final byte[] encoded;

        private final HoldState requestedState;
        private final int ledger;
        private final long untilMicros;
        private final long partialAmount;

        Resolution(int index, byte[] encoded, Operation operation) {
            this.index = index;
            this.encoded = encoded;
            requestedState = operation.getRequestedState();
            ledger = operation.legLedgers[0];
            untilMicros = operation.holdUntilMicros;
            partialAmount = operation.partialAmount;
        }

        @Override
        public void onOutcome(int outcome, long position, long timeMillis) {
            if (Outcome.getCode(outcome) == Outcome.COMMITTED) {
                answerFromFirst(requestedState, partialAmount, Outcome.isDuplicate(outcome), position, timeMillis);
            } else if (Outcome.getCode(outcome) != Outcome.ID_CONFLICT) {
                failItem(index, HoldRequests.HOLD_NOT_FOUND);
            } else {
                lookUpFirstResolution(position);
            }
        }

        @Override
        public void onFailure(Reply.Failure failure) {
            failItem(index, failure);
        }

        /** conflictPosition is this item's own position, or 0 if it is not yet sequenced. */
        void lookUpFirstResolution(long conflictPosition) {
            long holdPosition = items.get(index).holdPosition();
            long minPosition = Math.max(conflictPosition, services.positions().getKnownPosition());
            services.queries()
                    .sendQuery(
                            ledger, CommittedHold.createResolutionLookup(holdPosition, minPosition), caller, reply -> {
                                if (reply instanceof Reply.Records records) {
                                    RecordPage.Cursor first = records.page().openCursor();
                                    first.readNext();
                                    if (first.getOutcome() != Outcome.COMMITTED) {
                                        failItem(index, HoldRequests.HOLD_NOT_FOUND);
                                        return;
                                    }
                                    first.decodeOperation(decoded);
                                    answerFromFirst(
                                            decoded.getRequestedState(),
                                            decoded.partialAmount,
                                            true,
                                            first.getPosition(),
                                            first.getTimeMillis());
                                } else if (conflictPosition != 0) {
                                    failItem(
                                            index,
                                            new Reply.Failure(
                                                    ErrorCode.TIMEOUT,
                                                    "another resolution was first, but could not be read: "
                                                            + ((Reply.Failure) reply).message()));
                                } else if (((Reply.Failure) reply).code() == ErrorCode.NOT_FOUND) {
                                    unadmitted.add(this);
                                    startWaiting();
                                } else {
                                    failItem(index, (Reply.Failure) reply);
                                }
                            });
        }

        private void answerFromFirst(
                HoldState firstState, long firstAmount, boolean isEarlier, long position, long timeMillis) {
            HoldState state = timeMillis * 1000 >= untilMicros ? HoldState.EXPIRED : firstState;
            boolean isAsRequested = state == requestedState && firstAmount == partialAmount;
            highestPosition = Math.max(highestPosition, position);
            answerItem(
                    index,
                    new ResolutionAnswer.Resolved(
                            state, isAsRequested, isAsRequested && isEarlier, position, timeMillis));
        }
    }
}
