package com.hexmoor.cli.demo;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.model.Account;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/** Shows that an FX transfer applies all of its legs or none, and that a retry applies none. */
final class FxDemo {
    static final List<String> LEDGERS = List.of("USD", "EUR", "GBP");

    static final long MAKER = 1;
    private static final int GBP_DEBIT_LEG = 4;
    /** The maker has GBP for one transfer and not for two. */
    private static final List<AccountOpening> OPENINGS = List.of(
            new AccountOpening("USD", 1001, 100_000, 0),
            new AccountOpening("USD", MAKER, 0, 0),
            new AccountOpening("EUR", MAKER, 50_000, 0),
            new AccountOpening("EUR", 2002, 0, 0),
            new AccountOpening("GBP", MAKER, 5_000, 0),
            new AccountOpening("GBP", 3003, 0, 0));

    private final HexmoorClient client;
    private final PrintWriter out;

    FxDemo(HexmoorClient client, PrintWriter out) {
        this.client = client;
        this.out = out;
    }

    /** Throws IllegalStateException if the cluster does anything other than what the text says. */
    void runTransfers() {
        List<Result> openings = HexmoorClient.await(client.submitAll(OPENINGS));
        require(openings.stream().allMatch(Result::isCommitted), "opening the accounts gave " + openings);
        out.println("\nOpened a payer, two payees and a market maker (account 1).");
        printBalances();

        Result first = submitTransfer(1, "Transfer 1 pays USD 10000 for EUR 4600 and GBP 3900");
        require(first.isCommitted(), "transfer 1 gave " + first);
        List<Long> expected = printBalances();
        require(
                expected.equals(List.of(90_000L, 10_000L, 45_400L, 4_600L, 1_100L, 3_900L)),
                "balances are " + expected);

        Result overdraft = submitTransfer(2, "Transfer 2 is the same again, an overdraft on the third ledger");
        require(
                overdraft.code() == ResultCode.INSUFFICIENT_FUNDS && overdraft.leg() == GBP_DEBIT_LEG,
                "transfer 2 gave " + overdraft);
        require(printBalances().equals(expected), "the rejected transfer changed a balance");
        out.println("  No leg is visible on any ledger.");

        Result retry = submitTransfer(1, "Transfer 1 is retried");
        require(retry.duplicate() && retry.position() == first.position(), "the retry gave " + retry);
        require(printBalances().equals(expected), "the retry changed a balance");
    }

    private Result submitTransfer(long id, String description) {
        Result result = HexmoorClient.await(client.submit(Transfer.of(
                TransferId.of(id),
                new Leg("USD", 1001, -10_000),
                new Leg("USD", MAKER, 10_000),
                new Leg("EUR", MAKER, -4_600),
                new Leg("EUR", 2002, 4_600),
                new Leg("GBP", MAKER, -3_900),
                new Leg("GBP", 3003, 3_900))));
        out.println(description + ": " + result.status()
                + (result.isCommitted() ? "" : " (" + result.code() + ", leg " + result.leg() + ")")
                + (result.duplicate() ? " (duplicate)" : "") + " at position " + result.position());
        return result;
    }

    private List<Long> printBalances() {
        List<AccountKey> keys = OPENINGS.stream()
                .map(opening -> new AccountKey(opening.ledger(), opening.account()))
                .toList();
        List<Account> accounts = HexmoorClient.await(client.readBalances(keys)).accounts().stream()
                .map(account -> Objects.requireNonNull(account, "an opened account was not found"))
                .toList();
        out.println(accounts.stream()
                .map(account -> account.ledger() + ":" + account.account() + "=" + account.balance())
                .collect(Collectors.joining("  ", "  ", "")));
        return accounts.stream().map(Account::balance).toList();
    }

    static void require(boolean isExpected, String problem) {
        if (!isExpected) {
            throw new IllegalStateException(problem);
        }
    }
}
