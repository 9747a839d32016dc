package com.hexmoor.server.ledger.query;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.effect.Effects;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.scheduling.rules.AccountTerms;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/** A random published order with arbitrary outcomes, and the naive answers to queries about it. */
final class ModelLog {
    static final long PRINCIPAL = 2;

    record Item(
            long position,
            long timeMillis,
            Operation operation,
            int outcome,
            long originalPosition,
            AccountTerms previousTerms) {
        ByteWriter encodePayload() {
            var out = new ByteWriter().writeVarint(PRINCIPAL);
            OperationCodec.encode(operation, out);
            return out;
        }
    }

    final List<Item> items = new ArrayList<>();

    private final Random random;
    private final List<TreeMap<Long, AccountRecord>> ledgers = new ArrayList<>();
    private final List<List<Long>> accountNumbers = new ArrayList<>();

    ModelLog(long seed, int ledgerCount, int itemCount) {
        random = new Random(seed);
        for (int ledger = 0; ledger < ledgerCount; ledger++) {
            ledgers.add(new TreeMap<>());
            accountNumbers.add(new ArrayList<>());
            addItem(createOpening(ledger), Outcome.COMMITTED, 0, AccountTerms.DEFAULT);
        }
        while (items.size() < itemCount) {
            addRandomItem(random.nextInt(ledgerCount));
        }
    }

    Map<Long, AccountRecord> computeAccounts(int ledger, long position) {
        return computeAccounts(ledger, position, _ -> true);
    }

    /** Applies only the items whose positions satisfy isSelected. */
    Map<Long, AccountRecord> computeAccounts(int ledger, long position, LongPredicate isSelected) {
        var accounts = new TreeMap<Long, AccountRecord>();
        items.subList(0, (int) position).stream()
                .filter(item -> isSelected.test(item.position))
                .forEach(item -> applyItem(item, ledger, accounts));
        return accounts;
    }

    Reply.LedgerTotal computeTotal(int ledger, long position) {
        var accounts = computeAccounts(ledger, position).values();
        BigInteger total = accounts.stream()
                .map(account -> BigInteger.valueOf(account.balance()))
                .reduce(BigInteger.ZERO, BigInteger::add);
        return new Reply.LedgerTotal(ledger, accounts.size(), total, total);
    }

    List<Reply.Entry> computeStatement(int ledger, long account) {
        var accounts = new TreeMap<Long, AccountRecord>();
        var entries = new ArrayList<Reply.Entry>();
        for (Item item : items) {
            AccountRecord before = accounts.get(account);
            applyItem(item, ledger, accounts);
            AccountRecord after = accounts.get(account);
            Operation operation = item.operation;
            // Every leg replaces the account's record, even where the net amount is zero.
            if (operation.type == Operation.TRANSFER && !isSameInstance(before, after)) {
                entries.add(new Reply.Entry(
                        item.position,
                        item.timeMillis,
                        operation.idHigh,
                        operation.idLow,
                        operation.textLength < 0
                                ? Optional.empty()
                                : Optional.of(
                                        new String(operation.text, 0, operation.textLength, StandardCharsets.UTF_8)),
                        after.balance() - before.balance(),
                        after.balance(),
                        operation.findSolePayer(ledger) == account
                                ? Effects.NO_ACCOUNT
                                : operation.findSolePayer(ledger)));
            }
        }
        return entries;
    }

    /** Returns an account of ledger; early ones are much more likely. */
    long chooseAccount(int ledger) {
        List<Long> numbers = accountNumbers.get(ledger);
        return numbers.get(random.nextInt(1 + random.nextInt(1 + random.nextInt(numbers.size()))));
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean isSameInstance(Object first, Object second) {
        return first == second;
    }

    private void addRandomItem(int ledger) {
        int outcome = random.nextInt(8) == 0 ? Outcome.encodeLegFailure(Outcome.ACCOUNT_FROZEN, 1) : Outcome.COMMITTED;
        var operation = new Operation().resetTransfer(0, items.size() + 1L);
        switch (random.nextInt(12)) {
            case 0 -> addItem(createOpening(ledger), Outcome.COMMITTED, 0, AccountTerms.DEFAULT);
            case 1 -> {
                Item repeated = items.get(random.nextInt(items.size()));
                long originalPosition = repeated.originalPosition == 0 ? repeated.position : repeated.originalPosition;
                addItem(
                        repeated.operation,
                        Outcome.markDuplicate(repeated.outcome),
                        originalPosition,
                        AccountTerms.DEFAULT);
            }
            case 2 -> {
                operation.type = Operation.UPDATE_ACCOUNT;
                operation.ledger = ledger;
                operation.account = chooseAccount(ledger);
                operation.overdraftLimit = random.nextInt(1000);
                operation.state = random.nextInt(2);
                AccountRecord previous = ledgers.get(ledger).get(operation.account);
                addItem(operation, outcome, 0, new AccountTerms(previous.overdraftLimit(), previous.state()));
            }
            default -> {
                for (int pairCount = random.nextInt(4) == 0 ? 3 : 1; pairCount > 0; pairCount--) {
                    int legLedger = operation.legCount == 0 ? ledger : random.nextInt(ledgers.size());
                    long amount = 1L + random.nextInt(10_000);
                    operation.addLeg(legLedger, chooseAccount(legLedger), -amount);
                    operation.addLeg(legLedger, chooseAccount(legLedger), amount);
                }
                if (random.nextInt(4) == 0) {
                    operation.text[0] = (byte) ('a' + random.nextInt(26));
                    operation.textLength = 1;
                }
                addItem(operation, outcome, 0, AccountTerms.DEFAULT);
            }
        }
    }

    private Operation createOpening(int ledger) {
        var operation = new Operation();
        operation.type = Operation.OPEN_ACCOUNT;
        operation.ledger = ledger;
        operation.account = random.nextBoolean() ? items.size() : random.nextLong(1L << 32, Long.MAX_VALUE);
        operation.openingBalance = random.nextLong() >> (random.nextBoolean() ? 1 : 40);
        accountNumbers.get(ledger).add(operation.account);
        return operation;
    }

    private void addItem(Operation operation, int outcome, long originalPosition, AccountTerms previousTerms) {
        operation.collectParticipants();
        var item = new Item(
                items.size() + 1L, 1000L + items.size() / 5, operation, outcome, originalPosition, previousTerms);
        items.add(item);
        for (int ledger = 0; ledger < ledgers.size(); ledger++) {
            applyItem(item, ledger, ledgers.get(ledger));
        }
    }

    private static void applyItem(Item item, int ledger, Map<Long, AccountRecord> accounts) {
        Operation operation = item.operation;
        if (item.outcome != Outcome.COMMITTED || operation.findParticipant(ledger) < 0) {
            return;
        }
        if (operation.type != Operation.TRANSFER) {
            long number = operation.account;
            long balance = accounts.containsKey(number) ? accounts.get(number).balance() : operation.openingBalance;
            accounts.put(number, new AccountRecord(number, balance, operation.overdraftLimit, operation.state));
        }
        for (int leg = 0; leg < operation.legCount; leg++) {
            if (operation.legLedgers[leg] == ledger) {
                AccountRecord old = accounts.get(operation.legAccounts[leg]);
                long balance = old.balance() + operation.legAmounts[leg];
                accounts.put(old.number(), new AccountRecord(old.number(), balance, old.overdraftLimit(), old.state()));
            }
        }
    }
}
