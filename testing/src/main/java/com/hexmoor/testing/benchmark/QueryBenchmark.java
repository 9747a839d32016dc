package com.hexmoor.testing.benchmark;

import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.client.LogReader;
import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.Transfer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Times every query on the first ledger of an idle cluster that `hexmoor bench` has filled, and checks the answers
 * against each other. The argument is the path of client.toml.
 */
public final class QueryBenchmark {
    private static final int LEDGER = 0;
    private static final int SAMPLE_COUNT = 1000;
    private static final int REPEAT_COUNT = 100;
    private static final int STATEMENT_LIMIT = 1000;
    private static final int MAX_STATEMENT_PAGES = 200;

    private record Sample(long position, long timeMillis, long idHigh, long idLow, String principal, long account) {}

    private final HexmoorClient client;
    private final long endPosition;
    private final List<Sample> samples = new ArrayList<>();
    private final List<Long> requestNanos = new ArrayList<>();

    private QueryBenchmark(HexmoorClient client) {
        this.client = client;
        endPosition = HexmoorClient.await(client.readPosition());
    }

    public static void main(String[] arguments) throws IOException {
        try (HexmoorClient client = HexmoorClient.connect(ClientConfig.load(Path.of(arguments[0])))) {
            new QueryBenchmark(client.withTimeout(Duration.ofMinutes(2))).measureAll();
        }
    }

    private void measureAll() {
        measureLog();
        measureLookups();
        measureAccounts("now", endPosition);
        measureAccounts("at the median transfer", samples.get(samples.size() / 2).position);
        var countsByAccount = new HashMap<Long, Integer>();
        samples.forEach(sample -> countsByAccount.merge(sample.account, 1, Integer::sum));
        long quietAccount = Collections.min(countsByAccount.entrySet(), Map.Entry.comparingByValue())
                .getKey();
        long busiestAccount = Collections.max(countsByAccount.entrySet(), Map.Entry.comparingByValue())
                .getKey();
        measureStatement("quiet account", quietAccount, 0);
        for (int count = 0; count < REPEAT_COUNT; count++) {
            sendRequest(createStatementRequest(quietAccount, 0, ""), Reply.Statement.class);
        }
        printTimes("first page of that statement again");
        measureStatement("busiest account", busiestAccount, 0);
        measureStatement("busiest account, recent", busiestAccount, samples.get(samples.size() * 99 / 100).timeMillis);
    }

    private void measureLog() {
        long startNanos = System.nanoTime();
        LogReader reader = client.openLogReader(1, endPosition);
        var operation = new Operation();
        long nextSamplePosition = 0;
        long position = 0;
        while (reader.readNext()) {
            var record = reader.getRecord();
            checkEqual("log position", record.getPosition(), ++position);
            record.decodeOperation(operation);
            if (position >= nextSamplePosition
                    && operation.legCount > 0
                    && operation.legLedgers[0] == LEDGER
                    && record.getOutcome() == Outcome.COMMITTED
                    && reader.createEntry().operation() instanceof Transfer) {
                samples.add(new Sample(
                        position,
                        record.getTimeMillis(),
                        operation.idHigh,
                        operation.idLow,
                        reader.getPrincipalName(),
                        operation.legAccounts[0]));
                nextSamplePosition = position + endPosition / SAMPLE_COUNT;
            }
        }
        checkEqual("log length", position, endPosition);
        System.out.printf(
                "log: %d records, %.2f million/s%n", position, position * 1e3 / (System.nanoTime() - startNanos));
    }

    private void measureLookups() {
        for (Sample sample : samples) {
            var request =
                    new Request.LookupTransfer(Request.LATEST, LEDGER, sample.idHigh, sample.idLow, sample.principal);
            var record = sendRequest(request, Reply.Records.class).page().openCursor();
            checkEqual("lookup position", record.readNext() ? record.getPosition() : 0, sample.position);
        }
        printTimes("lookup");
    }

    private void measureAccounts(String name, long position) {
        Reply.LedgerTotal total = sendRequest(new Request.ReadTotals(position, LEDGER, ""), Reply.Totals.class)
                .ledgers()
                .getFirst();
        printTimes("totals " + name);
        long count = 0;
        long sum = 0;
        for (long next = 0; next >= 0; ) {
            Reply.Accounts page = sendRequest(
                    new Request.ListAccounts(position, LEDGER, next, FrameLimits.MAX_ITEMS, ""), Reply.Accounts.class);
            count += page.accounts().size();
            sum += page.accounts().stream().mapToLong(AccountRecord::balance).sum();
            next = page.nextAccount();
        }
        checkEqual("account count", count, total.accountCount());
        checkEqual("sum of balances", sum, total.issued().longValue());
        printTimes("account pages " + name + " (" + count + " accounts)");
    }

    private void measureStatement(String name, long account, long fromTimeMillis) {
        var entries = new ArrayList<Reply.Entry>();
        String cursor = "";
        do {
            Reply.Statement page =
                    sendRequest(createStatementRequest(account, fromTimeMillis, cursor), Reply.Statement.class);
            entries.addAll(page.entries());
            cursor = page.nextCursor();
        } while (!cursor.isEmpty() && requestNanos.size() < MAX_STATEMENT_PAGES);
        if (cursor.isEmpty() && !entries.isEmpty()) {
            var request = new Request.ReadBalances(Request.LATEST, List.of(new Request.AccountKey(LEDGER, account)));
            Reply.Balances balances = HexmoorClient.await(client.sendRequest(request, Reply.Balances.class));
            checkEqual(
                    "last balance",
                    entries.getLast().balanceAfter(),
                    balances.accounts().getFirst().balance());
        }
        printTimes("statement of " + name + " (" + entries.size() + " entries)");
    }

    private Request createStatementRequest(long account, long fromTimeMillis, String cursor) {
        return new Request.ReadStatement(
                endPosition, LEDGER, account, fromTimeMillis, Long.MAX_VALUE, cursor, STATEMENT_LIMIT);
    }

    private <T extends Reply> T sendRequest(Request request, Class<T> replyType) {
        long startNanos = System.nanoTime();
        T reply = HexmoorClient.await(client.sendRequest(request, replyType));
        requestNanos.add(System.nanoTime() - startNanos);
        return reply;
    }

    private void printTimes(String name) {
        long firstNanos = requestNanos.getFirst();
        Collections.sort(requestNanos);
        System.out.printf(
                "%s: %d requests, first %.1f ms, median %.1f ms, total %.1f ms%n",
                name,
                requestNanos.size(),
                firstNanos / 1e6,
                requestNanos.get(requestNanos.size() / 2) / 1e6,
                requestNanos.stream().mapToLong(Long::longValue).sum() / 1e6);
        requestNanos.clear();
    }

    private static void checkEqual(String name, long actual, long expected) {
        if (actual != expected) {
            throw new IllegalStateException(name + " is " + actual + ", expected=" + expected);
        }
    }
}
