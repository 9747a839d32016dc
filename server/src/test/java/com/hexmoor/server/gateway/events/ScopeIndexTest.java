package com.hexmoor.server.gateway.events;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.server.messages.AccountRanges;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the searches of a chunk and of the index with a scan of every scope and leg. */
class ScopeIndexTest {
    private static final int ACCOUNT_COUNT = 500;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void searchesEqualAScan(long seed) {
        var random = new SplittableRandom(seed);
        var index = new ScopeIndex<Integer>();
        var scopesByOwner = new TreeMap<Integer, List<ScopeRange>>();
        for (int owner = 0; owner < 300; owner++) {
            List<ScopeRange> newScope = Stream.generate(() -> drawRange(random))
                    .limit(random.nextInt(1, 4))
                    .toList();
            scopesByOwner.put(owner, newScope);
            index.addRanges(AccountRanges.fromScope(newScope, 0), owner);
            if (random.nextInt(40) == 0) {
                int remainder = random.nextInt(5);
                index.removeOwners(other -> other % 5 == remainder);
                scopesByOwner.keySet().removeIf(other -> other % 5 == remainder);
            }
            long[] accounts =
                    random.longs(2L * random.nextInt(20), 0, ACCOUNT_COUNT).toArray();
            EventChunk chunk = createChunk(accounts);
            var matchedOwners = new TreeSet<Integer>();
            index.forEachMatch(chunk.accounts, matchedOwners::add);

            scopesByOwner.forEach((other, scope) -> {
                var expectedRecords = new BitSet();
                IntStream.range(0, accounts.length)
                        .filter(leg -> ScopeRange.allowsAccount(scope, 0, accounts[leg]))
                        .forEach(leg -> expectedRecords.set(leg / 2));
                var records = new BitSet();
                chunk.collectRecords(AccountRanges.fromScope(scope, 0), records);
                assertThat(records).isEqualTo(expectedRecords);
                assertThat(matchedOwners.remove(other)).isEqualTo(!expectedRecords.isEmpty());
            });
            assertThat(matchedOwners).isEmpty();
        }
    }

    private static ScopeRange drawRange(SplittableRandom random) {
        long firstAccount = random.nextInt(ACCOUNT_COUNT);
        long lastAccount =
                random.nextInt(30) == 0 ? Long.MAX_VALUE : firstAccount + random.nextInt(1 << random.nextInt(8));
        return new ScopeRange(List.of(0, 1, ScopeRange.EVERY_LEDGER).get(random.nextInt(3)), firstAccount, lastAccount);
    }

    /** Each pair of accounts is one transfer. */
    private static EventChunk createChunk(long[] accounts) {
        var page = new RecordPage.Builder();
        for (int leg = 0; leg < accounts.length; leg += 2) {
            var payload = new ByteWriter();
            RecordPayload.encode(
                    1,
                    new Operation()
                            .resetTransfer(0, leg)
                            .addLeg(0, accounts[leg], -1)
                            .addLeg(0, accounts[leg + 1], 1),
                    payload);
            page.addRecord(leg + 1, 0, Outcome.COMMITTED, 0, payload.getArray(), 0, payload.getLength());
        }
        return new EventChunk(0, 0, new Reply.Records(accounts.length, List.of(), page.buildPage()));
    }
}
