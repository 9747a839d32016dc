package com.hexmoor.cli.demo;

import static com.hexmoor.cli.demo.FxDemo.require;

import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.Account;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.AccountRange;
import com.hexmoor.protocol.model.ApprovalTerms;
import com.hexmoor.protocol.model.Event;
import com.hexmoor.protocol.model.EventPage;
import com.hexmoor.protocol.model.EventQuery;
import com.hexmoor.protocol.model.Hold;
import com.hexmoor.protocol.model.HoldResolution;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Resolution;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;

/** Shows a payment among three members with scoped tokens: approved by the maker, held by the payer, and seen and posted by the payee. */
final class HoldDemo {
    private static final AccountKey PAYER_ACCOUNT = new AccountKey("USD", 1001);
    private static final AccountKey PAYEE_ACCOUNT = new AccountKey("EUR", 2002);
    private static final Leg MAKER_CREDIT = new Leg("USD", FxDemo.MAKER, 5_000);
    private static final Leg MAKER_DEBIT = new Leg("EUR", FxDemo.MAKER, -4_600);

    private final HexmoorClient admin;
    private final ClientConfig config;
    private final PrintWriter out;

    HoldDemo(HexmoorClient admin, ClientConfig config, PrintWriter out) {
        this.admin = admin;
        this.config = config;
        this.out = out;
    }

    /** It follows {@link FxDemo}, and throws IllegalStateException if the cluster does anything other than what the text says. */
    void runPayment() {
        out.println("\nThe payer, the payee and the maker each get a token for their own accounts.");
        try (HexmoorClient payer = connectMember("payer", PAYER_ACCOUNT);
                HexmoorClient payee = connectMember("payee", PAYEE_ACCOUNT);
                HexmoorClient maker = connectMember("maker", new AccountKey("*", FxDemo.MAKER))) {
            EventQuery query = EventQuery.fromPosition(HexmoorClient.await(payee.readPosition()) + 1);
            submitHold(payer, maker);
            require(printAccounts().equals(List.of(90_000L, 85_000L, 4_600L)), "the hold changed a balance");

            EventPage page = waitForEvent(payee, query);
            Event event = page.events().getFirst();
            require(event.operation() instanceof Hold, "the payee's event is " + event);
            out.println("The payee's events show the hold, with only its part: "
                    + formatLegs(((Hold) event.operation()).transfer().legs()));
            Resolution post = Resolution.createPost(
                    "EUR",
                    event.position(),
                    Objects.requireNonNull(event.operation().id()));
            Result posted = HexmoorClient.await(payee.resolveHold(post)).result();
            require(posted.isCommitted(), "the post gave " + posted);
            out.println("The payee posts it: committed at position " + posted.position());
            require(printAccounts().equals(List.of(85_000L, 85_000L, 9_200L)), "the post did not move the money");

            Event credit = waitForEvent(payee, query.withCursor(page.nextCursor()))
                    .events()
                    .getFirst();
            require(credit.position() == posted.position(), "the payee's event is " + credit);
            out.println("The payee's events show the credit from " + event.principal() + ": "
                    + formatLegs(((HoldResolution) credit.operation()).listPostedLegs()));
        }
    }

    private void submitHold(HexmoorClient payer, HexmoorClient maker) {
        Instant until = Instant.ofEpochMilli(System.currentTimeMillis()).plus(Duration.ofHours(1));
        Transfer transfer = Transfer.of(
                        TransferId.of(3),
                        new Leg("USD", PAYER_ACCOUNT.account(), -MAKER_CREDIT.amount()),
                        MAKER_CREDIT,
                        MAKER_DEBIT,
                        new Leg("EUR", PAYEE_ACCOUNT.account(), -MAKER_DEBIT.amount()))
                .withExpiry(until);
        Result unapproved = HexmoorClient.await(payer.submit(transfer.withHold(until, "payee")));
        require(unapproved.code() == ResultCode.FORBIDDEN, "the unapproved hold gave " + unapproved);
        out.println("The payer holds USD 5000 for EUR 4600 without the maker's approval: refused (forbidden)");

        String approval = HexmoorClient.await(
                maker.createApproval(ApprovalTerms.forTransfer("payer", transfer.id(), until, MAKER_CREDIT, MAKER_DEBIT)
                        .withHold(until, "payee")));
        Result held = HexmoorClient.await(
                payer.submit(transfer.withApprovals(approval).withHold(until, "payee")));
        require(held.isCommitted(), "the approved hold gave " + held);
        out.println("The same hold with the maker's approval: committed at position " + held.position());
    }

    private static EventPage waitForEvent(HexmoorClient payee, EventQuery query) {
        EventPage page = HexmoorClient.await(payee.readEvents(query.withMaxWait(DemoCommand.TIMEOUT)));
        require(!page.events().isEmpty(), "the payee has no event within " + DemoCommand.TIMEOUT);
        return page;
    }

    /** Returns the payer's balance and available amount, and the payee's balance. */
    private List<Long> printAccounts() {
        List<Account> accounts = HexmoorClient.await(admin.readBalances(List.of(PAYER_ACCOUNT, PAYEE_ACCOUNT)))
                .accounts();
        Account payer = Objects.requireNonNull(accounts.getFirst());
        Account payee = Objects.requireNonNull(accounts.getLast());
        out.println("  USD:1001=" + payer.balance() + " (available " + payer.available() + ")  EUR:2002="
                + payee.balance());
        return List.of(payer.balance(), payer.available(), payee.balance());
    }

    private static String formatLegs(List<Leg> legs) {
        return String.join(
                ", ",
                legs.stream()
                        .map(leg -> "%s:%d %+d".formatted(leg.ledger(), leg.account(), leg.amount()))
                        .toList());
    }

    private HexmoorClient connectMember(String principal, AccountKey account) {
        List<AccountRange> scope = List.of(new AccountRange(account.ledger(), account.account(), account.account()));
        String secret = HexmoorClient.await(admin.createToken(principal, TokenRole.TRANSFER, scope))
                .secret();
        return HexmoorClient.connect(
                config.withToken(Objects.requireNonNull(secret)),
                ClientOptions.DEFAULTS.withTimeout(DemoCommand.TIMEOUT));
    }
}
