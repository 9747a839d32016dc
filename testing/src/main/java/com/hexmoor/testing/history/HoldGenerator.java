package com.hexmoor.testing.history;

import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.ApprovalTerms;
import com.hexmoor.protocol.model.Condition;
import com.hexmoor.protocol.model.Hold;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.OperationMapper;
import com.hexmoor.protocol.model.Resolution;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Generates the holds of a payer on a few accounts, and their resolutions. Some holds debit the payee, and so need its approval. Thread-safe. */
public final class HoldGenerator {
    public static final String PAYER = "hold-payer";
    public static final String PAYEE = "hold-payee";

    /** The accounts on each ledger. The payer has all but the last. */
    public static final int ACCOUNT_COUNT = 4;

    private static final Duration LONG_DURATION = Duration.ofDays(36_500);

    /** A resolution, its sender, and whether that principal may send it. */
    public record Attempt(String principal, Resolution resolution, boolean isAllowed) {}

    private final RandomGenerator random;
    private final List<String> ledgers;
    private final long firstAccount;

    public HoldGenerator(RandomGenerator random, List<String> ledgers, long firstAccount) {
        this.random = random;
        this.ledgers = List.copyOf(ledgers);
        this.firstAccount = firstAccount;
    }

    public static String getResolver(Hold hold) {
        return Objects.requireNonNullElse(hold.resolver(), PAYER);
    }

    /** Returns whether a hold with until expires within seconds of its creation. Any other outlasts every test. */
    public static boolean isShort(Instant until, Instant now) {
        return until.isBefore(now.plus(LONG_DURATION.dividedBy(2)));
    }

    public List<AccountKey> listAccounts() {
        return ledgers.stream()
                .flatMap(ledger -> LongStream.range(firstAccount, firstAccount + ACCOUNT_COUNT)
                        .mapToObj(account -> new AccountKey(ledger, account)))
                .toList();
    }

    public List<AccountKey> listAccounts(String principal) {
        return listAccounts().stream()
                .filter(key -> (key.account() == getPayeeAccount()) == principal.equals(PAYEE))
                .toList();
    }

    public boolean needsApproval(Hold hold) {
        return hold.transfer().legs().getFirst().account() == getPayeeAccount();
    }

    /** Returns a transfer that the payer may submit. */
    public synchronized Transfer createTransfer() {
        var legs = new ArrayList<Leg>();
        do {
            AccountKey payer = drawPayerAccount();
            long amount = drawLogUniform(600);
            long payeeIndex = (payer.account() - firstAccount + random.nextInt(1, ACCOUNT_COUNT)) % ACCOUNT_COUNT;
            legs.add(new Leg(payer.ledger(), payer.account(), -amount));
            legs.add(new Leg(payer.ledger(), firstAccount + payeeIndex, amount));
        } while (legs.size() < 8 && random.nextBoolean());
        AccountKey checked = drawPayerAccount();
        List<Condition> conditions = random.nextInt(4) == 0
                ? List.of(new Condition(
                        checked.ledger(),
                        checked.account(),
                        random.nextBoolean() ? Long.MIN_VALUE : random.nextInt(501),
                        random.nextInt(500, 1801)))
                : List.of();
        return new Transfer(createId(), legs, conditions, random.nextInt(10) < 3 ? "held" : null, null);
    }

    public synchronized Hold createHold(Instant now) {
        AccountKey credited = drawPayerAccount();
        Transfer transfer = random.nextInt(4) > 0
                ? createTransfer()
                : Transfer.of(createId(), credited.ledger(), getPayeeAccount(), credited.account(), drawLogUniform(900))
                        .withExpiry(now.plus(LONG_DURATION));
        if (hasZeroNetAmount(transfer)) {
            return createHold(now);
        }
        return transfer.withHold(
                random.nextInt(10) < 3
                        ? now.plus(LONG_DURATION)
                        : now.plusNanos(1_000_000 * drawLogUniform(3000) + 1000L * random.nextInt(1000)),
                random.nextInt(10) < 7 ? PAYEE : null);
    }

    /** Returns the terms of the payee's approval of hold. A quarter of them do not cover it. */
    public synchronized ApprovalTerms createTerms(Hold hold) {
        Transfer transfer = hold.transfer();
        ApprovalTerms plain = ApprovalTerms.forTransfer(
                PAYER,
                hold.id(),
                Objects.requireNonNull(transfer.expiresAt()),
                transfer.legs().getFirst());
        return switch (random.nextInt(12)) {
            case 0 -> plain;
            case 1 -> plain.withHold(hold.until().minusNanos(1000), hold.resolver());
            case 2 -> plain.withHold(hold.until(), hold.resolver() == null ? PAYEE : null);
            default -> plain.withHold(hold.until().plusSeconds(random.nextInt(2)), hold.resolver());
        };
    }

    public synchronized Resolution createResolution(Hold hold, long position) {
        List<Leg> legs = hold.transfer().legs();
        boolean isPost = random.nextInt(10) < 6;
        long amount = isPost && legs.size() == 2 && random.nextBoolean()
                ? random.nextLong(1, legs.getLast().amount() + 1)
                : 0;
        return new Resolution(
                drawLedger(hold),
                position,
                hold.id(),
                isPost ? Resolution.Action.POST : Resolution.Action.VOID,
                amount);
    }

    /** Returns up to three resolutions, mostly of the resolver. admin is the principal of an unscoped admin. */
    public synchronized List<Attempt> createAttempts(Hold hold, long position, String admin) {
        var attempts = new ArrayList<Attempt>();
        for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
            String principal = random.nextInt(10) < 7 ? getResolver(hold) : pickElement(List.of(admin, PAYER, PAYEE));
            Resolution resolution = createResolution(hold, position);
            boolean isAllowed = principal.equals(getResolver(hold))
                    || (principal.equals(admin) && resolution.action() == Resolution.Action.VOID);
            attempts.add(new Attempt(principal, resolution, isAllowed));
        }
        return attempts;
    }

    /** A hold can also be named on a ledger that has only its condition. */
    public synchronized String drawLedger(Hold hold) {
        return pickElement(OperationMapper.listLedgerCodes(hold));
    }

    public synchronized AccountKey drawPayerAccount() {
        return new AccountKey(pickElement(ledgers), firstAccount + random.nextInt(ACCOUNT_COUNT - 1));
    }

    public synchronized TransferId createId() {
        return new TransferId(random.nextLong(), random.nextLong());
    }

    /** Such a hold is invalid. */
    private static boolean hasZeroNetAmount(Transfer transfer) {
        return transfer.legs().stream()
                .collect(Collectors.groupingBy(
                        leg -> new AccountKey(leg.ledger(), leg.account()), Collectors.summingLong(Leg::amount)))
                .containsValue(0L);
    }

    private long getPayeeAccount() {
        return firstAccount + ACCOUNT_COUNT - 1;
    }

    /** Returns a value from 1 to maximum. */
    private long drawLogUniform(long maximum) {
        return (long) Math.pow(maximum + 1.0, random.nextDouble());
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
