package com.hexmoor.testing.simulation;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.AccountState;
import com.hexmoor.protocol.model.AccountUpdate;
import com.hexmoor.protocol.model.Condition;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedProcess;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Generates contended operations. The mix itself is drawn from the seed. */
final class OperationGenerator {
    private static final int RECENT_COUNT = 12;

    private final RandomChoices random;
    private final AccountUniverse accounts;
    private final Scheduler scheduler;
    private final UnaryOperator<TransferId> replaceId;
    private final List<LedgerOperation> generated = new ArrayList<>();
    private final double exchangeRate;
    private final double chainRate;
    private final double irregularRate;
    private final double fundedRate;
    private final double conditionRate;
    private final double expiryRate;
    private final double updateRate;
    private final double openingRate;
    private final double repeatRate;
    private final double idReuseRate;
    private final double invalidRate;
    private AccountKey chainEnd;
    private long nextId;
    private UnaryOperator<LedgerOperation> addControls = UnaryOperator.identity();

    OperationGenerator(
            RandomChoices random, AccountUniverse accounts, Scheduler scheduler, UnaryOperator<TransferId> replaceId) {
        this.replaceId = replaceId;
        this.random = random;
        this.accounts = accounts;
        this.scheduler = scheduler;
        exchangeRate = random.source().nextDouble(0.1, 0.9);
        chainRate = random.drawRate(0.9);
        irregularRate = random.drawRate(0.4);
        fundedRate = random.drawRate(0.3);
        conditionRate = random.drawRate(0.4);
        expiryRate = random.drawRate(0.2);
        updateRate = random.drawRate(0.2);
        openingRate = random.drawRate(0.05);
        repeatRate = random.drawRate(0.2);
        idReuseRate = random.drawRate(0.2);
        invalidRate = random.drawRate(0.02);
        chainEnd = new AccountKey(accounts.drawLedger(), accounts.drawAccount());
    }

    /** newAddControls maps each new operation to the one that is sent. */
    void setControls(UnaryOperator<LedgerOperation> newAddControls) {
        addControls = newAddControls;
    }

    LedgerOperation createOperation() {
        LedgerOperation operation;
        if (!generated.isEmpty() && random.drawChance(repeatRate)) {
            operation = pickEarlierOperation();
        } else if (random.drawChance(updateRate)) {
            operation = addControls.apply(createUpdate());
        } else if (random.drawChance(openingRate)) {
            operation = addControls.apply(createOpening());
        } else {
            operation = addControls.apply(addOptions(new Transfer(drawId(), createLegs(), List.of(), null, null)));
        }
        generated.add(operation);
        return operation;
    }

    /** Returns a transfer with a new id between the two pairAccounts, on each of ledgers. */
    Transfer createPairTransfer(List<String> ledgers, List<Long> pairAccounts) {
        return new Transfer(createId(), createPairLegs(ledgers, pairAccounts), List.of(), null, null);
    }

    /** Returns the id of an earlier operation or, rarely, a new one. */
    TransferId pickEarlierId() {
        TransferId id = generated.isEmpty() ? null : pickEarlierOperation().id();
        return id == null ? createId() : id;
    }

    /** Recent operations are preferred, because they are likely to be undecided or in the same batch. */
    private LedgerOperation pickEarlierOperation() {
        int first = random.drawChance(0.6) ? Math.max(0, generated.size() - RECENT_COUNT) : 0;
        return random.pickElement(generated.subList(first, generated.size()));
    }

    private TransferId drawId() {
        return random.drawChance(idReuseRate) ? pickEarlierId() : createId();
    }

    private TransferId createId() {
        return replaceId.apply(
                random.drawChance(0.5)
                        ? TransferId.of(nextId++)
                        : new TransferId(
                                random.source().nextLong(), random.source().nextLong()));
    }

    private List<Leg> createLegs() {
        var legs = new ArrayList<Leg>();
        if (random.drawChance(fundedRate)) {
            legs.addAll(createPairLegs(drawLedgers(1), AccountUniverse.FUNDED_ACCOUNTS));
        }
        if (random.drawChance(irregularRate)) {
            addIrregularLegs(legs);
        } else if (random.drawChance(exchangeRate)) {
            addExchangeLegs(legs);
        } else {
            addPair(legs, accounts.drawLedger(), accounts.drawAccount(), accounts.drawAccount(), accounts.drawAmount());
        }
        if (random.drawChance(irregularRate / 20)) {
            while (legs.size() + 2 <= Operation.MAX_LEGS) {
                addPair(legs, accounts.drawLedger(), accounts.drawAccount(), accounts.drawAccount(), 1);
            }
        } else if (random.drawChance(invalidRate)) {
            legs.add(new Leg(accounts.drawLedger(), accounts.drawAccount(), random.drawInt(0, 1)));
        }
        return random.drawChance(0.2) ? random.shuffleElements(legs) : legs;
    }

    /** The payer may be the previous exchange's payee, which forms a dependency chain across ledgers. */
    private void addExchangeLegs(List<Leg> legs) {
        AccountKey payer =
                random.drawChance(chainRate) ? chainEnd : new AccountKey(accounts.drawLedger(), accounts.drawAccount());
        long maker = accounts.drawMaker();
        addPair(legs, payer.ledger(), payer.account(), maker, accounts.drawAmount());
        for (String ledger : drawLedgers(Operation.MAX_LEG_LEDGERS)) {
            chainEnd = new AccountKey(ledger, accounts.drawAccount());
            addPair(legs, ledger, maker, chainEnd.account(), accounts.drawAmount());
        }
    }

    /** Adds many legs, which repeat accounts and do not come in opposite pairs. */
    private void addIrregularLegs(List<Leg> legs) {
        for (long groupCount = random.drawLogUniform(1, random.drawChance(0.1) ? 20 : 3);
                groupCount > 0;
                groupCount--) {
            String ledger = accounts.drawLedger();
            long firstAmount = accounts.drawAmount();
            long secondAmount = random.drawChance(0.5) ? accounts.drawSmallAmount() : -accounts.drawAmount();
            legs.add(new Leg(ledger, accounts.drawAccount(), firstAmount));
            legs.add(new Leg(ledger, accounts.drawAccount(), secondAmount));
            legs.add(new Leg(ledger, accounts.drawAccount(), -firstAmount - secondAmount));
        }
    }

    private List<Leg> createPairLegs(List<String> ledgers, List<Long> pairAccounts) {
        var legs = new ArrayList<Leg>();
        for (String ledger : ledgers) {
            List<Long> pair = random.shuffleElements(pairAccounts);
            addPair(legs, ledger, pair.getFirst(), pair.getLast(), accounts.drawSmallAmount());
        }
        return legs;
    }

    private static void addPair(List<Leg> legs, String ledger, long debitAccount, long creditAccount, long amount) {
        legs.add(new Leg(ledger, debitAccount, -amount));
        legs.add(new Leg(ledger, creditAccount, amount));
    }

    private List<String> drawLedgers(int maxCount) {
        List<String> ledgers = random.shuffleElements(accounts.getLedgers());
        return ledgers.subList(0, (int) random.drawLogUniform(1, Math.min(maxCount, ledgers.size())));
    }

    private Transfer addOptions(Transfer transfer) {
        Transfer result = transfer;
        if (random.drawChance(conditionRate)) {
            int count = (int) random.drawLogUniform(1, random.drawChance(0.1) ? Operation.MAX_CONDITIONS : 2);
            result = result.withConditions(
                    Stream.generate(this::createCondition).limit(count).toArray(Condition[]::new));
        }
        if (random.drawChance(expiryRate)) {
            long expiryMillis = SimulatedProcess.getTrueEpochMillis(scheduler) + random.drawInt(-2, 12);
            result = result.withExpiry(Instant.ofEpochMilli(expiryMillis).plusNanos(1000L * random.drawInt(-1, 1)));
        }
        if (random.drawChance(0.05)) {
            int length = random.drawInt(0, Operation.MAX_REFERENCE_BYTES / 2);
            result = result.withReference("é".repeat(length));
            if (length % 2 == 0) {
                result = result.withData("é".repeat(length * Operation.MAX_DATA_BYTES / Operation.MAX_REFERENCE_BYTES));
            }
        }
        return result;
    }

    private Condition createCondition() {
        long first = accounts.drawBalance();
        long second = accounts.drawBalance();
        int kind = random.drawInt(0, 4);
        return new Condition(
                accounts.drawLedger(),
                accounts.drawAccount(),
                kind <= 2 ? Math.min(first, second) : Long.MIN_VALUE,
                kind >= 2 ? Math.min(Math.max(first, second), Long.MAX_VALUE - 1) : Long.MAX_VALUE);
    }

    private AccountUpdate createUpdate() {
        AccountState state = random.pickElement(Arrays.asList(
                null, null, AccountState.OPEN, AccountState.OPEN, AccountState.FROZEN, AccountState.CLOSED));
        Long limit = state == null || random.drawChance(0.3) ? accounts.drawLimit() : null;
        return new AccountUpdate(drawId(), accounts.drawLedger(), accounts.drawAccount(), limit, state);
    }

    private AccountOpening createOpening() {
        AccountState state = random.drawChance(0.7) ? AccountState.OPEN : AccountState.fromNumber(random.drawInt(1, 2));
        long balance = state == AccountState.CLOSED ? 0 : accounts.drawBalance();
        return new AccountOpening(accounts.drawLedger(), accounts.drawAccount(), balance, accounts.drawLimit(), state);
    }

    /** Returns whether a gateway must accept operation, by exact arithmetic. */
    static boolean isValid(LedgerOperation operation) {
        if (!(operation instanceof Transfer transfer)) {
            return true;
        }
        var ledgerSums = new HashMap<String, BigInteger>();
        var accountSums = new HashMap<AccountKey, BigInteger>();
        for (Leg leg : transfer.legs()) {
            if (leg.amount() == 0 || leg.amount() == Long.MIN_VALUE) {
                return false;
            }
            BigInteger amount = BigInteger.valueOf(leg.amount());
            ledgerSums.merge(leg.ledger(), amount, BigInteger::add);
            accountSums.merge(new AccountKey(leg.ledger(), leg.account()), amount, BigInteger::add);
        }
        return ledgerSums.size() <= Operation.MAX_LEG_LEDGERS
                && ledgerSums.values().stream().allMatch(sum -> sum.signum() == 0)
                && accountSums.values().stream().allMatch(sum -> sum.abs().bitLength() < Long.SIZE);
    }
}
