package com.hexmoor.client;

import com.hexmoor.client.PendingBatch.Refusal;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ResolutionAnswer;
import com.hexmoor.protocol.frame.ResolutionItem;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.HoldMapper;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.Resolution;
import com.hexmoor.protocol.model.ResolutionResult;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Resolutions that await their results. A retry has only those without a final one. As with an operation, a failure is reported as a refusal only if
 * no attempt can have been sequenced.
 */
final class PendingResolutions extends PendingRequest {
    private final List<Resolution> resolutions;

    /** The latest result of each resolution; null while it has none, or while a failure of the whole request is newer. */
    private final @Nullable ResolutionResult[] results;

    /** The indexes of the request's items in resolutions. */
    private final BitSet pendingIndexes;

    private final BitSet possiblySequencedIndexes = new BitSet();

    private PendingResolutions(
            List<Resolution> resolutions,
            @Nullable ResolutionResult[] results,
            BitSet pendingIndexes,
            Request request,
            RetrySchedule schedule,
            CompletableFuture<Reply> future) {
        super(request, schedule, future);
        this.resolutions = resolutions;
        this.results = results;
        this.pendingIndexes = pendingIndexes;
    }

    /** Returns one result for each of resolutions, which must be immutable. */
    static CompletableFuture<List<ResolutionResult>> resolveHolds(
            Dispatcher dispatcher, List<Resolution> resolutions, long timeoutNanos) {
        RetrySchedule schedule = dispatcher.startCall(timeoutNanos);
        if (resolutions.size() > FrameLimits.MAX_RESOLUTIONS) {
            String message = "resolutions has " + resolutions.size() + " elements; the maximum is "
                    + FrameLimits.MAX_RESOLUTIONS;
            return CompletableFuture.completedFuture(resolutions.stream()
                    .map(resolution -> createFailure(resolution, ResultCode.INVALID_REQUEST, message))
                    .toList());
        }
        LedgerCodes ledgers = dispatcher.getSession().getLedgers();
        return resolutions.stream().allMatch(resolution -> ledgers.findIndex(resolution.ledger()) >= 0)
                ? sendResolutions(dispatcher, resolutions, schedule, null)
                : dispatcher
                        .refreshLedgers(timeoutNanos)
                        .thenCompose(failure -> sendResolutions(dispatcher, resolutions, schedule, failure));
    }

    /** With a refreshFailure, an unknown ledger may exist. */
    private static CompletableFuture<List<ResolutionResult>> sendResolutions(
            Dispatcher dispatcher,
            List<Resolution> resolutions,
            RetrySchedule schedule,
            @Nullable Refusal refreshFailure) {
        var results = new @Nullable ResolutionResult[resolutions.size()];
        var pendingIndexes = new BitSet(results.length);
        var items = new ArrayList<ResolutionItem>(results.length);
        for (int index = 0; index < results.length; index++) {
            Resolution resolution = resolutions.get(index);
            try {
                items.add(HoldMapper.createItem(
                        resolution, dispatcher.getSession().getLedgers()));
                pendingIndexes.set(index);
            } catch (HexmoorException e) {
                results[index] = refreshFailure != null && e.getCode() == ResultCode.UNKNOWN_LEDGER
                        ? createFailure(resolution, refreshFailure.code(), refreshFailure.message())
                        : createFailure(resolution, e.getCode(), e.getMessage());
            }
        }
        var pending = new PendingResolutions(
                resolutions,
                results,
                pendingIndexes,
                new Request.ResolveHolds(items),
                schedule,
                dispatcher.createFuture());
        try {
            dispatcher.enqueueRequest(pending);
        } catch (HexmoorException e) {
            pending.future.completeExceptionally(e);
        }
        return pending.future.handle((reply, error) -> pending.collectResults(error));
    }

    @Override
    Reply.@Nullable Failure acceptReply(Reply reply) {
        if (reply instanceof Reply.Failure failure) {
            endAttempt(failure.code() == ErrorCode.TIMEOUT);
            return failure;
        }
        List<ResolutionItem> items = ((Request.ResolveHolds) request).items();
        List<ResolutionAnswer> answers = ((Reply.Resolutions) reply).answers();
        var retriedItems = new ArrayList<ResolutionItem>();
        Reply.Failure retriedFailure = null;
        int index = -1;
        for (int itemIndex = 0; itemIndex < items.size(); itemIndex++) {
            index = pendingIndexes.nextSetBit(index + 1);
            ResolutionAnswer answer = answers.get(itemIndex);
            results[index] = HoldMapper.createResult(resolutions.get(index).transferId(), answer);
            if (answer instanceof ResolutionAnswer.Failed failed
                    && failed.failure().code().isRetryable()) {
                retriedFailure = failed.failure();
                retriedItems.add(items.get(itemIndex));
                if (retriedFailure.code() == ErrorCode.TIMEOUT) {
                    possiblySequencedIndexes.set(index);
                }
            } else {
                pendingIndexes.clear(index);
            }
        }
        request = new Request.ResolveHolds(retriedItems);
        return retriedFailure;
    }

    @Override
    void abandonAttempt() {
        if (isInFlight) {
            endAttempt(true);
        }
        super.abandonAttempt();
    }

    private void endAttempt(boolean mayBeSequenced) {
        pendingIndexes.stream().forEach(index -> results[index] = null);
        if (mayBeSequenced) {
            possiblySequencedIndexes.or(pendingIndexes);
        }
    }

    /** error is the failure of the whole request, which is the result of each resolution that has none. */
    private List<ResolutionResult> collectResults(@Nullable Throwable error) {
        abandonAttempt();
        var collected = new ArrayList<ResolutionResult>(results.length);
        for (int index = 0; index < results.length; index++) {
            ResolutionResult result = results[index];
            if (result == null) {
                if (!(error instanceof HexmoorException failure)) {
                    throw new CompletionException(error);
                }
                result = createFailure(resolutions.get(index), failure.getCode(), failure.getMessage());
            }
            collected.add(
                    possiblySequencedIndexes.get(index)
                                    && !appliesToEveryAttempt(result.result().code())
                            ? createFailure(
                                    resolutions.get(index),
                                    ResultCode.TIMEOUT,
                                    result.result().message())
                            : result);
        }
        return List.copyOf(collected);
    }

    private static boolean appliesToEveryAttempt(ResultCode code) {
        return code.getStatus().isFinal() || code == ResultCode.NOT_FOUND || code == ResultCode.INVALID_TRANSFER;
    }

    private static ResolutionResult createFailure(Resolution resolution, ResultCode code, @Nullable String message) {
        return new ResolutionResult(Result.fromFailure(resolution.transferId(), code, message), null);
    }
}
