package com.hexmoor.cli.bench;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.AccessToken;
import com.hexmoor.protocol.model.AccountRange;
import com.hexmoor.protocol.model.LedgerCodes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The principals of the instant workload. The first ones are the market makers. Each of the others is a bank, with an equal range of every ledger's
 * customers. Immutable.
 */
final class Members {
    /** A hold lasts this long, and its payee resolves it after RESOLUTION_DELAY_MILLIS. */
    static final long HOLD_MILLIS = 3000;

    static final long RESOLUTION_DELAY_MILLIS = 1000;

    /** The expiry of the tokens, the approvals and the approved holds. */
    final long expiresAtMillis;

    private final Population population;
    private final int makerCount;
    private final int bankCount;
    private final List<String> principals;

    Members(Population population, int bankCount, Instance instance, long expiresAtMillis) {
        this.population = population;
        this.bankCount = bankCount;
        this.expiresAtMillis = expiresAtMillis;
        makerCount = population.getWorkload().getMakerCount();
        principals = IntStream.range(0, makerCount + bankCount)
                .mapToObj(member -> "bench-" + instance.index() + "-" + member)
                .toList();
    }

    int getCount() {
        return principals.size();
    }

    String getPrincipal(int member) {
        return principals.get(member);
    }

    int findOwner(int ledger, long account) {
        long index = account - population.getAccountNumber(0);
        return (int) (index < makerCount ? index : makerCount + (index - makerCount) / getRangeWidth(ledger));
    }

    /** Makes a generated transfer a hold, which the owner of its last credit resolves. */
    void convertToHold(Operation transfer, long untilMillis) {
        int lastLeg = transfer.legCount - 1;
        transfer.expiresAtMicros = needsApproval(transfer) ? 1000 * expiresAtMillis : Operation.NO_EXPIRY;
        transfer.convertToHold(
                1000 * untilMillis,
                getPrincipal(findOwner(transfer.legLedgers[lastLeg], transfer.legAccounts[lastLeg])));
    }

    /** In FX, the second leg credits the maker, which later legs debit. */
    static boolean needsApproval(Operation transfer) {
        return transfer.legCount > 2;
    }

    /** Returns one token for each member, in order. */
    List<AccessToken> createTokens(HexmoorClient admin) {
        List<CompletableFuture<AccessToken>> calls = IntStream.range(0, getCount())
                .mapToObj(member -> admin.createToken(
                        getPrincipal(member),
                        TokenRole.TRANSFER,
                        listRanges(member, admin.getLedgers()),
                        Instant.ofEpochMilli(expiresAtMillis)))
                .toList();
        return calls.stream().map(HexmoorClient::await).toList();
    }

    private List<AccountRange> listRanges(int member, LedgerCodes ledgers) {
        var ranges = new ArrayList<AccountRange>();
        for (int ledger = 0; ledger < population.getLedgerCount(); ledger++) {
            int width = member < makerCount ? 1 : getRangeWidth(ledger);
            long firstAccount = population.getAccountNumber(
                    member < makerCount ? member : makerCount + (member - makerCount) * width);
            ranges.add(new AccountRange(ledgers.getCode(ledger), firstAccount, firstAccount + width - 1));
        }
        return ranges;
    }

    private int getRangeWidth(int ledger) {
        return Math.ceilDiv(population.getAccountCount(ledger) - makerCount, bankCount);
    }
}
