package com.hexmoor.client;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.effect.Effects;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.model.AccessToken;
import com.hexmoor.protocol.model.Account;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.AccountPage;
import com.hexmoor.protocol.model.AccountRange;
import com.hexmoor.protocol.model.AccountState;
import com.hexmoor.protocol.model.Balances;
import com.hexmoor.protocol.model.Event;
import com.hexmoor.protocol.model.EventPage;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.LedgerTotals;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.OperationMapper;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.StatementEntry;
import com.hexmoor.protocol.model.StatementPage;
import com.hexmoor.protocol.model.TransferId;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts replies, which name ledgers by index, to the value types. */
public final class ReplyMapper {
    private ReplyMapper() {}

    public static Balances createBalances(Reply.Balances reply, List<AccountKey> keys) {
        List<@Nullable Account> accounts = new ArrayList<>(keys.size());
        for (int index = 0; index < keys.size(); index++) {
            AccountRecord account = reply.accounts().get(index);
            accounts.add(
                    account.state() == AccountRecord.STATE_NOT_FOUND
                            ? null
                            : createAccount(account, keys.get(index).ledger()));
        }
        return new Balances(reply.position(), Collections.unmodifiableList(accounts));
    }

    public static AccountPage createAccountPage(Reply.Accounts reply, String ledger) {
        List<Account> accounts = reply.accounts().stream()
                .map(account -> createAccount(account, ledger))
                .toList();
        return new AccountPage(reply.position(), accounts, reply.nextAccount());
    }

    public static StatementPage createStatementPage(Reply.Statement reply) {
        List<StatementEntry> entries = reply.entries().stream()
                .map(entry -> new StatementEntry(
                        entry.position(),
                        Instant.ofEpochMilli(entry.timeMillis()),
                        new TransferId(entry.idHigh(), entry.idLow()),
                        entry.reference().orElse(null),
                        entry.amount(),
                        entry.balanceAfter(),
                        entry.payer() == Effects.NO_ACCOUNT ? null : entry.payer()))
                .toList();
        return new StatementPage(reply.position(), entries, reply.nextCursor().isEmpty() ? null : reply.nextCursor());
    }

    public static List<LedgerTotals> createTotals(Reply.Totals reply, LedgerCodes ledgers) {
        return reply.ledgers().stream()
                .map(total -> new LedgerTotals(
                        ledgers.getCode(total.ledger()),
                        reply.position(),
                        total.accountCount(),
                        total.total(),
                        total.issued()))
                .toList();
    }

    public static List<LogEntry> createLogEntries(Reply.Records reply, LedgerCodes ledgers) {
        List<LogEntry> entries = new ArrayList<>(reply.page().getRecordCount());
        Operation operation = new Operation();
        for (RecordPage.Cursor cursor = reply.page().openCursor(); cursor.readNext(); ) {
            entries.add(createLogEntry(cursor, reply.principals(), ledgers, operation));
        }
        return Collections.unmodifiableList(entries);
    }

    public static EventPage createEventPage(Reply.Events reply, LedgerCodes ledgers) {
        List<Event> events = new ArrayList<>(reply.page().getRecordCount());
        Operation operation = new Operation();
        for (RecordPage.Cursor cursor = reply.page().openCursor(); cursor.readNext(); ) {
            LogEntry entry = createLogEntry(cursor, reply.principals(), ledgers, operation);
            events.add(new Event(
                    entry.position(),
                    Instant.ofEpochMilli(cursor.getTimeMillis()),
                    entry.principal(),
                    entry.operation(),
                    entry.result().status(),
                    reply.redactedIndexes().get(events.size()) ? null : entry));
        }
        return new EventPage(
                Collections.unmodifiableList(events),
                reply.nextCursor(),
                reply.isCaughtUp(),
                reply.unavailableLedgers().stream().map(ledgers::getCode).toList());
    }

    public static LogEntry createLogEntry(
            RecordPage.Cursor cursor, List<String> principals, LedgerCodes ledgers, Operation scratch) {
        long[] approvers = cursor.decodeApprovers(scratch);
        LedgerOperation operation = OperationMapper.createValue(scratch, ledgers);
        Result result =
                Result.fromOutcome(operation.id(), cursor.getOutcome(), cursor.getPosition(), cursor.getTimeMillis());
        List<String> approvedBy = approvers.length == 0
                ? List.of()
                : Arrays.stream(approvers)
                        .distinct()
                        .mapToObj(approver -> principals.get((int) approver))
                        .toList();
        return new LogEntry(
                principals.get(cursor.getPrincipal()), operation, result, cursor.getOriginalPosition(), approvedBy);
    }

    public static AccessToken createToken(Reply.TokenInfo token, @Nullable String secret, LedgerCodes ledgers) {
        List<AccountRange> scope = token.scope().stream()
                .map(range -> new AccountRange(
                        range.ledger() == ScopeRange.EVERY_LEDGER
                                ? AccountRange.EVERY_LEDGER
                                : ledgers.getCode(range.ledger()),
                        range.firstAccount(),
                        range.lastAccount()))
                .toList();
        return new AccessToken(
                token.id(),
                token.principal(),
                token.role(),
                scope,
                secret,
                token.expiresAtMillis() == Reply.TokenInfo.NO_EXPIRY
                        ? null
                        : Instant.ofEpochMilli(token.expiresAtMillis()));
    }

    private static Account createAccount(AccountRecord account, String ledger) {
        return new Account(
                ledger,
                account.number(),
                account.balance(),
                account.overdraftLimit(),
                AccountState.fromNumber(account.state()),
                account.held());
    }
}
