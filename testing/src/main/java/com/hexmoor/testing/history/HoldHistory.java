package com.hexmoor.testing.history;

import static com.hexmoor.testing.history.PromiseViolation.require;
import static com.hexmoor.testing.history.PromiseViolation.requireEqual;

import com.hexmoor.protocol.codec.HoldState;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.Hold;
import com.hexmoor.protocol.model.HoldInfo;
import com.hexmoor.protocol.model.HoldPage;
import com.hexmoor.protocol.model.HoldResolution;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Resolution;
import com.hexmoor.protocol.model.ResolutionResult;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records what clients asked and learned about holds, and checks it against the published order. It shares no code with the gateway, and is
 * thread-safe.
 */
public final class HoldHistory {
    private static final String ONCE_PROMISE = "exactly one resolution takes effect";
    private static final String READ_PROMISE = "a read of holds reflects a prefix";

    private record Request(String principal, long hold, HoldState state, long amount) {}

    private record Answer(Resolution resolution, ResolutionResult result) {}

    private record PageRead(AccountKey account, long afterPosition, int limit, HoldPage page) {}

    private final Set<String> unscopedAdmins;
    private final Set<Request> requests = new HashSet<>();
    private final List<Answer> answers = new ArrayList<>();
    private final List<HoldInfo> holdReads = new ArrayList<>();
    private final List<PageRead> pageReads = new ArrayList<>();

    // The committed entries of the log that is being checked, by the position of the hold.
    private final Map<Long, LogEntry> holds = new TreeMap<>();
    private final Map<Long, LogEntry> resolutions = new HashMap<>();

    public HoldHistory(Set<String> unscopedAdmins) {
        this.unscopedAdmins = Set.copyOf(unscopedAdmins);
    }

    /** Call this before sending. */
    public synchronized void recordRequest(String principal, Resolution resolution) {
        requests.add(new Request(principal, resolution.hold(), getRequestedState(resolution), resolution.amount()));
    }

    /** result must be final. */
    public synchronized void recordResult(Resolution resolution, ResolutionResult result) {
        answers.add(new Answer(resolution, result));
    }

    public synchronized void recordHold(HoldInfo hold) {
        holdReads.add(hold);
    }

    public synchronized void recordPage(AccountKey account, long afterPosition, int limit, HoldPage page) {
        pageReads.add(new PageRead(account, afterPosition, limit, page));
    }

    /** Keeps only the requests, for a log that continues a prefix of the last one. */
    public synchronized void discardAnswers() {
        answers.clear();
        holdReads.clear();
        pageReads.clear();
    }

    /** Throws {@link PromiseViolation} for the first broken promise. log has every entry of the recorded holds, and follows every recorded call. */
    public synchronized void checkLog(List<LogEntry> log) {
        holds.clear();
        resolutions.clear();
        for (LogEntry entry : log) {
            if (entry.operation() instanceof Hold && entry.result().isCommitted()) {
                holds.put(entry.position(), entry);
            }
            if (entry.submittedOperation() instanceof HoldResolution resolution) {
                checkOrigin(entry, resolution);
            }
            if (entry.operation() instanceof HoldResolution resolution
                    && entry.result().isCommitted()) {
                require(resolutions.put(resolution.holdPosition(), entry) == null, ONCE_PROMISE, entry::toString);
            }
        }
        var firstUses = new HashSet<Long>();
        answers.forEach(answer -> checkAnswer(answer, firstUses));
        holdReads.forEach(this::checkHoldRead);
        pageReads.forEach(this::checkPageRead);
    }

    private void checkOrigin(LogEntry entry, HoldResolution resolution) {
        LogEntry holdEntry = holds.get(resolution.holdPosition());
        require(holdEntry != null, "a resolution names a committed hold", entry::toString);
        Hold hold = getHold(resolution.holdPosition());
        String principal = entry.principal();
        HoldState state = resolution.requestedState();
        boolean isAuthorized = state == HoldState.EXPIRED
                ? principal.equals("system") && resolution.isOverdue()
                : principal.equals(getResolver(resolution.holdPosition()))
                        || (state == HoldState.VOIDED && unscopedAdmins.contains(principal));
        require(isAuthorized, "only the resolver resolves a hold", entry::toString);
        boolean isRequested = state == HoldState.EXPIRED
                || Stream.of(
                                resolution.partialAmount(),
                                Math.abs(hold.transfer().legs().getFirst().amount()))
                        .anyMatch(amount -> toPartialAmount(hold, amount) == resolution.partialAmount()
                                && requests.contains(new Request(principal, resolution.holdPosition(), state, amount)));
        require(isRequested, "a resolution was requested", entry::toString);
    }

    private void checkAnswer(Answer answer, Set<Long> firstUses) {
        LogEntry entry = resolutions.get(answer.resolution.hold());
        require(entry != null, "acknowledged means saved", answer::toString);
        var logged = (HoldResolution) Objects.requireNonNull(entry).operation();
        boolean isAsRequested = logged.getResultingState() == getRequestedState(answer.resolution)
                && logged.partialAmount() == toPartialAmount(logged.hold(), answer.resolution.amount());
        boolean isDuplicate = isAsRequested && answer.result.result().duplicate();
        var expected = new Result(
                logged.id(),
                isAsRequested ? ResultCode.COMMITTED : ResultCode.HOLD_RESOLVED,
                entry.position(),
                entry.result().time(),
                -1,
                -1,
                isDuplicate,
                null);
        requireEqual(
                new ResolutionResult(expected, logged.getResultingState()),
                answer.result,
                ONCE_PROMISE,
                answer::toString);
        require(
                !isAsRequested || isDuplicate || firstUses.add(entry.position()),
                ONCE_PROMISE,
                () -> "a second first result: " + answer);
    }

    private void checkHoldRead(HoldInfo read) {
        require(holds.containsKey(read.hold()), READ_PROMISE, read::toString);
        Hold hold = getHold(read.hold());
        LogEntry entry = findResolution(read.hold(), read.position());
        HoldResolution resolution = entry == null ? null : (HoldResolution) entry.operation();
        HoldState state = resolution == null ? HoldState.HELD : resolution.getResultingState();
        var expected = new HoldInfo(
                read.position(),
                read.hold(),
                hold.id(),
                Objects.requireNonNull(holds.get(read.hold())).principal(),
                getResolver(read.hold()),
                hold.until(),
                hold.transfer().legs().stream()
                        .filter(read.heldLegs()::contains)
                        .toList(),
                state,
                entry == null ? 0 : entry.position(),
                resolution != null && state == HoldState.POSTED ? resolution.partialAmount() : 0);
        requireEqual(expected, read, READ_PROMISE, read::toString);
    }

    private void checkPageRead(PageRead read) {
        long position = read.page.position();
        List<HoldPage.Entry> open = holds.keySet().stream()
                .filter(hold -> hold > read.afterPosition && hold <= position && findResolution(hold, position) == null)
                .map(hold -> new HoldPage.Entry(
                        hold,
                        getHold(hold).until(),
                        getHold(hold).transfer().legs().stream()
                                .filter(leg -> new AccountKey(leg.ledger(), leg.account()).equals(read.account))
                                .mapToLong(Leg::amount)
                                .sum()))
                .filter(entry -> entry.amount() != 0)
                .toList();
        requireEqual(
                new HoldPage(position, open.subList(0, Math.min(open.size(), read.limit)), open.size() > read.limit),
                read.page,
                READ_PROMISE,
                read::toString);
    }

    private @Nullable LogEntry findResolution(long hold, long position) {
        LogEntry entry = resolutions.get(hold);
        return entry != null && entry.position() <= position ? entry : null;
    }

    private Hold getHold(long position) {
        return (Hold) Objects.requireNonNull(holds.get(position)).operation();
    }

    private String getResolver(long position) {
        return Objects.requireNonNullElse(
                getHold(position).resolver(),
                Objects.requireNonNull(holds.get(position)).principal());
    }

    private static long toPartialAmount(Hold hold, long amount) {
        return amount == Math.abs(hold.transfer().legs().getFirst().amount()) ? 0 : amount;
    }

    private static HoldState getRequestedState(Resolution resolution) {
        return resolution.action() == Resolution.Action.POST ? HoldState.POSTED : HoldState.VOIDED;
    }
}
