package com.hexmoor.cli.bench;

import com.hexmoor.cli.accounts.AccountOpener;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Opens the accounts of a population that are not open yet. Each ledger is cut into slices, which instances share. A
 * slice's last account is opened after all its others, so reading that account tells whether the slice is complete.
 */
final class PopulationOpener {
    private static final int SLICES_PER_LEDGER = 64;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    /** After this many polls without progress, an instance opens the slices of the others too. */
    private static final int MAX_POLLS = 1200;

    private record Slice(int ordinal, int ledger, int firstIndex, int lastIndex) {}

    private final HexmoorClient client;
    private final Population population;
    private final PrintWriter diagnostics;

    PopulationOpener(HexmoorClient client, Population population, PrintWriter diagnostics) {
        this.client = client;
        this.population = population;
        this.diagnostics = diagnostics;
    }

    /** Opens instance's share, and returns when all accounts are open. */
    void openAccounts(Instance instance) throws InterruptedException {
        List<Slice> missing = findMissingSlices(listSlices());
        openSlices(missing.stream()
                .filter(slice -> slice.ordinal() % instance.count() == instance.index())
                .toList());
        missing = findMissingSlices(missing);
        if (!missing.isEmpty()) {
            diagnostics.println("waiting for the other instances to open their accounts");
        }
        for (int poll = 0; !missing.isEmpty() && poll < MAX_POLLS; poll++) {
            Thread.sleep(POLL_INTERVAL);
            missing = findMissingSlices(missing);
        }
        openSlices(missing);
    }

    /** Lists the slices with the ledgers interleaved, so that all ledgers work at once. */
    private List<Slice> listSlices() {
        List<Slice> slices = new ArrayList<>();
        for (int ordinal = 0; ordinal < SLICES_PER_LEDGER; ordinal++) {
            for (int ledger = 0; ledger < population.getLedgerCount(); ledger++) {
                long accountCount = population.getAccountCount(ledger);
                int firstIndex = (int) (accountCount * ordinal / SLICES_PER_LEDGER);
                int endIndex = (int) (accountCount * (ordinal + 1) / SLICES_PER_LEDGER);
                if (firstIndex < endIndex) {
                    slices.add(new Slice(ordinal, ledger, firstIndex, endIndex - 1));
                }
            }
        }
        return slices;
    }

    private List<Slice> findMissingSlices(List<Slice> slices) {
        List<Slice> missing = new ArrayList<>();
        for (int start = 0; start < slices.size(); start += FrameLimits.MAX_ITEMS) {
            List<Slice> group = slices.subList(start, Math.min(slices.size(), start + FrameLimits.MAX_ITEMS));
            List<Request.AccountKey> keys = group.stream()
                    .map(slice ->
                            new Request.AccountKey(slice.ledger(), population.getAccountNumber(slice.lastIndex())))
                    .toList();
            Reply.Balances reply = HexmoorClient.await(
                    client.sendRequest(new Request.ReadBalances(Request.LATEST, keys), Reply.Balances.class));
            for (int index = 0; index < group.size(); index++) {
                if (reply.accounts().get(index).state() == AccountRecord.STATE_NOT_FOUND) {
                    missing.add(group.get(index));
                }
            }
        }
        return missing;
    }

    private void openSlices(List<Slice> slices) {
        long accountCount = slices.stream()
                .mapToLong(slice -> slice.lastIndex() + 1L - slice.firstIndex())
                .sum();
        AccountOpener opener =
                new AccountOpener(client, accountCount, number -> "benchmark account " + number, diagnostics);
        Operation opening = new Operation();
        for (Slice slice : slices) {
            for (int index = slice.firstIndex(); index < slice.lastIndex(); index++) {
                population.fillOpening(slice.ledger(), index, opening);
                opener.addOpening(opening, opening.account);
            }
        }
        opener.awaitResults();
        for (Slice slice : slices) {
            population.fillOpening(slice.ledger(), slice.lastIndex(), opening);
            opener.addOpening(opening, opening.account);
        }
        opener.awaitResults();
    }
}
