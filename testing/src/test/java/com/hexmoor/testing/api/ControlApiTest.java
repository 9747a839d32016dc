package com.hexmoor.testing.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.AccountRange;
import com.hexmoor.protocol.model.Condition;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Blocked accounts, overrides and wide transfers on real processes. HTTP is checked against the OpenAPI document. */
class ControlApiTest {
    private final HexmoorClient client = SharedCluster.getClient();

    @Test
    void onlyAnUnscopedAdminOverridesAStateAndNeverFunds() {
        long blocked = SharedCluster.openAccount("USD", 100);
        long other = SharedCluster.openAccount("USD", 100);
        String path = "/v1/ledgers/USD/accounts/" + blocked;
        CheckedApi.ADMIN.send("PATCH", path, "{'id':'%s','state':'blocked'}".formatted(TransferId.create()));
        TransferId id = TransferId.create();
        String override = "{'override':true,"
                + CheckedApi.formatTransfer(id, blocked, other, 100).substring(1);

        for (CheckedApi member : List.of(
                createMember(TokenRole.ADMIN, List.of(new AccountRange("*", 0, Long.MAX_VALUE))),
                new CheckedApi(
                        client.createToken("operator", TokenRole.TRANSFER)
                                .join()
                                .secret(),
                        0))) {
            assertThat(member.submitTransfers(override).get(0).get("message").asText())
                    .contains("unscoped admin");
        }
        JsonNode results = CheckedApi.ADMIN.submitTransfers(String.join(
                ",",
                CheckedApi.formatTransfer(TransferId.create(), blocked, other, 1),
                CheckedApi.formatTransfer(TransferId.create(), other, blocked, 1),
                "{'override':true,"
                        + CheckedApi.formatTransfer(TransferId.create(), blocked, other, 101)
                                .substring(1),
                override,
                CheckedApi.formatTransfer(id, blocked, other, 100)));

        assertThat(results.valueStream().map(result -> result.path("code").asText("committed")))
                .containsExactly(
                        "account_blocked", "account_blocked", "insufficient_funds", "committed", "id_conflict");
        assertThat(CheckedApi.ADMIN
                        .get("/v1/ledgers/USD/transfers/" + id)
                        .get("override")
                        .asBoolean())
                .isTrue();
        assertThat(CheckedApi.ADMIN.get(path).get("state").asText()).isEqualTo("blocked");
        assertThat(SharedCluster.readBalance("USD", other)).isEqualTo(200);
    }

    /** The account numbers and amounts take the most bytes. */
    @Test
    void largestTransferIsAtomicAndShowsAMemberOnlyItsLeg() {
        long firstAccount = Long.MAX_VALUE - 50_000;
        long amount = 1L << 62;
        client.submitAll(LongStream.range(0, 1024)
                        .mapToObj(index ->
                                new AccountOpening("GBP", firstAccount + index, index < 512 ? amount + 512 : 0, 0))
                        .toList())
                .join();
        Leg[] legs = IntStream.range(0, 1024)
                .mapToObj(
                        index -> new Leg("GBP", firstAccount + index, (index < 512 ? -1 : 1) * (amount + index % 512)))
                .toArray(Leg[]::new);
        Transfer settlement = Transfer.of(TransferId.create(), legs)
                .withData("d".repeat(1024))
                .withReference("r".repeat(140));
        Transfer failing =
                Transfer.of(TransferId.create(), legs).withConditions(new Condition("GBP", firstAccount, 0, 0));
        long payee = firstAccount + 1023;

        List<Result> results =
                client.submitAll(List.of(failing, settlement, settlement)).join();

        assertThat(results)
                .extracting(Result::code)
                .containsExactly(ResultCode.CONDITION_FAILED, ResultCode.COMMITTED, ResultCode.COMMITTED);
        assertThat(results.getLast().duplicate()).isTrue();
        assertThat(SharedCluster.readBalance("GBP", payee)).isEqualTo(amount + 511);
        assertThat(CheckedApi.ADMIN
                        .get("/v1/ledgers/GBP/transfers/" + settlement.id())
                        .get("legs"))
                .hasSize(1024);
        CheckedApi member = createMember(TokenRole.READ, List.of(new AccountRange("GBP", payee, payee)));
        assertThat(member.get("/v1/events?ledgers=GBP&from=" + results.get(1).position())
                        .at("/events/0/legs"))
                .hasSize(1);
        assertThat(member.get("/v1/ledgers/GBP/accounts/" + payee + "/entries").get("entries"))
                .singleElement()
                .matches(entry -> !entry.has("payer"));
    }

    @Test
    void wideTransferPastItsLimitsNamesTheLimit() {
        String hold = "'hold':{'until':'" + Instant.parse("2100-01-01T00:00:00Z") + "'},";
        JsonNode results = CheckedApi.ADMIN
                .sendUnchecked(
                        "POST",
                        "/v1/transfers",
                        "{'transfers':[%s,%s,%s]}"
                                .formatted(
                                        formatWideTransfer("", 513, "USD"),
                                        formatWideTransfer("", 33, "EUR"),
                                        formatWideTransfer(hold, 33, "USD")))
                .parseJson()
                .get("results");

        assertThat(results.findValuesAsText("code")).containsOnly("invalid_transfer");
        assertThat(results.findValuesAsText("message"))
                .satisfiesExactly(
                        message -> assertThat(message).contains("1024"),
                        message -> assertThat(message).contains("one ledger"),
                        message -> assertThat(message).contains("a hold needs 2 to 16"));
    }

    /** All pairs of legs but the last are on USD. */
    private static String formatWideTransfer(String fields, int pairCount, String lastLedger) {
        String legs = Stream.concat(Stream.generate(() -> "USD").limit(pairCount - 1), Stream.of(lastLedger))
                .map(ledger -> "{'ledger':'%1$s','account':1,'amount':-1},{'ledger':'%1$s','account':2,'amount':1}"
                        .formatted(ledger))
                .collect(Collectors.joining(","));
        return "{%s'id':'%s','legs':[%s]}".formatted(fields, TransferId.create(), legs);
    }

    private CheckedApi createMember(TokenRole role, List<AccountRange> scope) {
        return new CheckedApi(client.createToken("operator", role, scope).join().secret(), 0);
    }
}
