package com.hexmoor.testing.history;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.ApprovalTerms;
import com.hexmoor.protocol.model.Condition;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Generates exchanges between a payer and a maker who approves them, some of which exceed their approval. */
public final class ExchangeGenerator {
    public static final String PAYER = "fx-payer";
    public static final String MAKER = "fx-maker";
    private static final long OPENING_BALANCE = 5000;

    /** A transfer without its approval, and whether the terms and the payer's scope allow it. */
    public record Exchange(Transfer transfer, boolean isAllowed) {}

    /** The terms of one approval, and the transfers that are sent with it. */
    public record Quote(ApprovalTerms terms, List<Exchange> exchanges) {}

    private enum Violation {
        LARGER_DEBIT,
        SMALLER_CREDIT,
        LATER_EXPIRY,
        NO_EXPIRY,
        OTHER_CONDITION,
        OTHER_DEBIT,
        OTHER_ID
    }

    private final RandomGenerator random;
    private final List<String> ledgers;
    private final long payer;
    private final long maker;

    /** It uses the accounts firstAccount and firstAccount + 1 of each of ledgers. */
    public ExchangeGenerator(RandomGenerator random, List<String> ledgers, long firstAccount) {
        this.random = random;
        this.ledgers = List.copyOf(ledgers);
        payer = firstAccount;
        maker = firstAccount + 1;
    }

    public List<LedgerOperation> createOpenings() {
        return Stream.concat(listAccounts(PAYER).stream(), listAccounts(MAKER).stream())
                .<LedgerOperation>map(key -> new AccountOpening(key.ledger(), key.account(), OPENING_BALANCE, 0))
                .toList();
    }

    public List<AccountKey> listAccounts(String principal) {
        return ledgers.stream()
                .map(ledger -> new AccountKey(ledger, principal.equals(PAYER) ? payer : maker))
                .toList();
    }

    public void recordScopes(AuthorizationHistory history) {
        List.of(PAYER, MAKER).forEach(principal -> history.recordScope(principal, Set.copyOf(listAccounts(principal))));
    }

    /** With one ledger, the maker's side is a direct debit, which demands no credit. */
    public Quote createQuote(Instant now) {
        int soldIndex = random.nextInt(ledgers.size());
        var legs = new ArrayList<>(List.of(new Leg(ledgers.get(soldIndex), maker, -random.nextLong(1, 2000))));
        if (ledgers.size() > 1) {
            String bought = ledgers.get((soldIndex + random.nextInt(1, ledgers.size())) % ledgers.size());
            legs.add(new Leg(bought, maker, random.nextLong(2, 2000)));
        }
        boolean isReusable = legs.size() > 1 && random.nextBoolean();
        var terms = new ApprovalTerms(
                PAYER,
                isReusable ? null : createId(),
                isReusable,
                now.plusMillis(random.nextInt(4) == 0 ? random.nextLong(100) : 3_600_000),
                legs,
                random.nextInt(3) == 0
                        ? List.of(Condition.requireMinBalance(
                                ledgers.get(soldIndex), maker, random.nextLong(OPENING_BALANCE)))
                        : List.of());
        return new Quote(
                terms,
                Stream.generate(() -> createExchange(terms))
                        .limit(isReusable ? random.nextInt(1, 5) : 1)
                        .toList());
    }

    private Exchange createExchange(ApprovalTerms terms) {
        Violation violation =
                random.nextInt(4) == 0 ? Violation.values()[random.nextInt(Violation.values().length)] : null;
        Leg debit = terms.legs().getFirst();
        long size = violation == Violation.LARGER_DEBIT
                ? 1 - debit.amount()
                : terms.reusable() ? random.nextLong(1, 1 - debit.amount()) : -debit.amount();
        var legs = new ArrayList<Leg>();
        addPayment(legs, debit.ledger(), maker, payer, size);
        boolean isAllowed = violation == null
                || (violation == Violation.OTHER_ID && terms.reusable())
                || (terms.legs().size() == 1
                        && (violation == Violation.SMALLER_CREDIT || violation == Violation.OTHER_DEBIT));
        if (terms.legs().size() > 1) {
            Leg credit = terms.legs().getLast();
            long price = Math.ceilDiv(credit.amount() * size, -debit.amount());
            long rebate = violation == Violation.OTHER_DEBIT ? 1 : 0;
            addPayment(
                    legs,
                    credit.ledger(),
                    payer,
                    maker,
                    violation == Violation.SMALLER_CREDIT ? price - 1 : price + rebate);
            addPayment(legs, credit.ledger(), maker, payer, rebate);
        }
        var transfer = new Transfer(
                terms.transferId() == null || violation == Violation.OTHER_ID ? createId() : terms.transferId(),
                legs,
                violation == Violation.OTHER_CONDITION
                        ? List.of(Condition.requireMinBalance(debit.ledger(), maker, -1))
                        : terms.conditions(),
                null,
                violation == Violation.NO_EXPIRY
                        ? null
                        : terms.expiresAt().plusMillis(violation == Violation.LATER_EXPIRY ? 1 : 0));
        String data = random.nextBoolean() ? null : "é".repeat(random.nextInt(Operation.MAX_DATA_BYTES / 2 + 1));
        return new Exchange(transfer.withData(data), isAllowed);
    }

    private static void addPayment(List<Leg> legs, String ledger, long debitAccount, long creditAccount, long amount) {
        if (amount != 0) {
            legs.add(new Leg(ledger, debitAccount, -amount));
            legs.add(new Leg(ledger, creditAccount, amount));
        }
    }

    private TransferId createId() {
        return new TransferId(random.nextLong(), random.nextLong());
    }
}
