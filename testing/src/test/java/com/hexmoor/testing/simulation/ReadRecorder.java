package com.hexmoor.testing.simulation;

import static com.hexmoor.testing.history.PromiseViolation.require;
import static com.hexmoor.testing.history.PromiseViolation.requireEqual;

import com.hexmoor.client.ReplyMapper;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.AccountPage;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.LedgerTotals;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.testing.history.Observation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns one reply into observations in the client history. */
final class ReadRecorder {
    private final SimulationContext context;
    private final LedgerCodes ledgers;
    private final String principal;
    private final long observedPosition;
    private long highestPosition;

    /** observedPosition is the highest position that any client had seen when the request was sent. */
    ReadRecorder(SimulationContext context, String principal, long observedPosition) {
        this.context = context;
        this.principal = principal;
        this.observedPosition = observedPosition;
        ledgers = context.getLedgers();
    }

    /** Returns the highest position that reply shows. */
    long recordReply(Request request, Reply reply) {
        String answer = reply instanceof Reply.Failure failure ? failure.code().getPublicName() : "answered";
        context.getStatistics().addCount("read." + request.getClass().getSimpleName() + "." + answer, 1);
        if (reply instanceof Reply.Failure failure) {
            recordFailure(request, failure);
            return 0;
        }
        switch (request) {
            case Request.ReadPosition _ ->
                recordRead(Request.LATEST, new Observation.PositionRead(((Reply.Position) reply).position()));
            case Request.ReadBalances read -> recordBalances(read, (Reply.Balances) reply);
            case Request.LookupTransfer lookup ->
                recordLookup(
                        lookup,
                        ReplyMapper.createLogEntries((Reply.Records) reply, ledgers)
                                .getFirst());
            case Request.ReadStatement read -> recordStatement(read, (Reply.Statement) reply);
            case Request.ListAccounts list -> recordAccounts(list, (Reply.Accounts) reply);
            case Request.ReadTotals read -> recordTotals(read, (Reply.Totals) reply);
            case Request.ReadLog read ->
                recordRead(
                        Request.LATEST,
                        new Observation.LogRead(
                                read.fromPosition(), ReplyMapper.createLogEntries((Reply.Records) reply, ledgers)));
            default -> {}
        }
        return highestPosition;
    }

    private void recordFailure(Request request, Reply.Failure failure) {
        if (failure.code() == ErrorCode.NOT_FOUND && request instanceof Request.LookupTransfer lookup) {
            recordLookup(lookup, null);
        } else if (failure.code() == ErrorCode.NOT_FOUND && request instanceof Request.ReadStatement read) {
            var key = new AccountKey(ledgers.getCode(read.ledger()), read.account());
            long position = getMinPosition(read.minPosition());
            recordRead(position, new Observation.StatementRead(position, key, List.of(), true));
        } else {
            require(failure.code().isRetryable(), "a valid read is accepted", () -> request + " got " + failure);
        }
    }

    private void recordBalances(Request.ReadBalances read, Reply.Balances reply) {
        requireEqual(read.accounts().size(), reply.accounts().size(), "one balance per account", reply::toString);
        List<AccountKey> keys = read.accounts().stream()
                .map(key -> new AccountKey(ledgers.getCode(key.ledger()), key.account()))
                .toList();
        recordRead(read.minPosition(), new Observation.BalanceRead(keys, ReplyMapper.createBalances(reply, keys)));
    }

    private void recordLookup(Request.LookupTransfer lookup, @Nullable LogEntry entry) {
        var id = new TransferId(lookup.idHigh(), lookup.idLow());
        recordRead(
                lookup.minPosition(),
                new Observation.LookupRead(principal, ledgers.getCode(lookup.ledger()), id, entry));
    }

    private void recordStatement(Request.ReadStatement read, Reply.Statement reply) {
        var entries = new ArrayList<>(
                read.cursor().isEmpty()
                        ? List.of()
                        : context.getEntriesBeforeCursor().get(read.cursor()));
        entries.addAll(ReplyMapper.createStatementPage(reply).entries());
        context.getEntriesBeforeCursor().put(reply.nextCursor(), entries);
        var key = new AccountKey(ledgers.getCode(read.ledger()), read.account());
        boolean isComplete = reply.nextCursor().isEmpty();
        recordRead(read.minPosition(), new Observation.StatementRead(reply.position(), key, entries, isComplete));
    }

    private void recordAccounts(Request.ListAccounts list, Reply.Accounts reply) {
        requirePosition(list.position(), reply.position());
        String ledger = ledgers.getCode(list.ledger());
        AccountPage page = ReplyMapper.createAccountPage(reply, ledger);
        recordRead(list.position(), new Observation.AccountPageRead(ledger, list.firstAccount(), page));
    }

    private void recordTotals(Request.ReadTotals read, Reply.Totals reply) {
        requirePosition(read.position(), reply.position());
        // A ledger may have been added while the read was in flight.
        int firstCount =
                context.getCluster().getMachine(0).getFileConfig().ledgers().size();
        int expectedCount = read.ledger() == Request.ALL_LEDGERS
                ? Math.clamp(
                        reply.ledgers().size(), firstCount, ledgers.getCodes().size())
                : 1;
        requireEqual(expectedCount, reply.ledgers().size(), "one total per ledger", reply::toString);
        if (read.ledger() == Request.ALL_LEDGERS) {
            recordRead(
                    read.position(),
                    new Observation.LedgerCountRead(
                            reply.position(), reply.ledgers().size()));
        }
        for (LedgerTotals totals : ReplyMapper.createTotals(reply, ledgers)) {
            recordRead(read.position(), new Observation.TotalsRead(totals));
        }
    }

    private static void requirePosition(long requested, long actual) {
        if (requested != Request.LATEST) {
            requireEqual(requested, actual, "a read uses the requested position", () -> "position");
        }
    }

    private void recordRead(long requestedPosition, Observation observation) {
        context.getHistory().recordRead(getMinPosition(requestedPosition), observation);
        highestPosition = Math.max(highestPosition, observation.position());
    }

    private long getMinPosition(long requestedPosition) {
        return requestedPosition == Request.LATEST ? observedPosition : requestedPosition;
    }
}
