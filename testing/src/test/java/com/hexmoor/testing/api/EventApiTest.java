package com.hexmoor.testing.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.AccountRange;
import com.hexmoor.protocol.model.Condition;
import com.hexmoor.protocol.model.EventQuery;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Events through HTTP, checked against the OpenAPI document. */
class EventApiTest {
    private final long payer = SharedCluster.openAccount("USD", 100);
    private final long otherPayer = SharedCluster.openAccount("USD", 100);
    private final long payee = SharedCluster.openAccount("USD", 0);
    private final long otherPayee = SharedCluster.openAccount("USD", 0);
    private final String payeeToken = createToken("event-payee", payee);
    private final CheckedApi member = new CheckedApi(payeeToken, 1);
    private final long firstPosition = SharedCluster.getClient().readPosition().join() + 1;

    @Test
    void payeeSeesOnlyItsLegsAndASolePayer() {
        submitTransfer(
                Transfer.of(TransferId.create(), createLeg(payer, -5), createLeg(payee, 3), createLeg(otherPayee, 2))
                        .withConditions(Condition.requireMinBalance("USD", payer, 1))
                        .withExpiry(Instant.parse("2100-01-01T00:00:00Z"))
                        .withReference("salary")
                        .withData("details"));
        submitTransfer(Transfer.of(TransferId.create(), "USD", payer, payee, 1000));
        Transfer settlement =
                Transfer.of(TransferId.create(), createLeg(payer, -1), createLeg(otherPayer, -1), createLeg(payee, 2));
        submitTransfer(settlement);
        submitTransfer(settlement);

        JsonNode page = member.get("/v1/events?from=" + firstPosition);
        assertThat(page.get("caught_up").asBoolean()).isTrue();
        assertThat(page.get("events")).hasSize(2);
        assertThat(page.at("/events/0").fieldNames())
                .toIterable()
                .containsExactlyInAnyOrder(
                        "position", "time", "type", "principal", "id", "status", "reference", "data", "legs");
        assertThat(page.at("/events/0/legs").findValuesAsText("account")).containsExactly("" + payer, "" + payee);
        assertThat(page.at("/events/1/legs").findValuesAsText("account")).containsExactly("" + payee);
        assertThat(member.get("/v1/ledgers/USD/accounts/" + payee + "/entries").get("entries"))
                .map(entry -> entry.path("payer").asText())
                .containsExactly("" + payer, "");
    }

    @Test
    void approverSeesARejectionWithoutItsCause() {
        var submitter = new CheckedApi(createToken("event-creditor", otherPayee), 0);
        TransferId id = TransferId.create();
        String expiry = "'expires_at':'2100-01-01T00:00:00Z'";
        String terms =
                "{'submitter':'event-creditor','transfer_id':'%s',%s,'legs':[{'ledger':'USD','account':%d,'amount':-60}]}"
                        .formatted(id, expiry, payee);
        String approval =
                member.send("POST", "/v1/approvals", terms).get("approval").asText();
        submitter.submitTransfers("{" + expiry + ",'approvals':['" + approval + "'],"
                + CheckedApi.formatTransfer(id, payee, otherPayee, 60).substring(1));

        JsonNode event = member.get("/v1/events?from=" + firstPosition).at("/events/0");
        assertThat(event.get("status").asText()).isEqualTo("rejected");
        assertThat(event.fieldNames())
                .toIterable()
                .containsExactlyInAnyOrder("position", "time", "type", "principal", "id", "status", "legs");
        assertThat(submitter.get("/v1/events?from=" + firstPosition).get("events"))
                .containsExactly(submitter.get("/v1/ledgers/USD/transfers/" + id));
    }

    @Test
    void waitEndsWithTheFirstEventAndOutlastsTheTimeout() {
        JsonNode empty = member.get("/v1/events?wait_ms=2500&timeout_ms=2000&ledgers=usd,EUR&from=" + firstPosition);
        assertThat(empty.get("events")).isEmpty();
        var page = CompletableFuture.supplyAsync(() -> new CheckedApi(payeeToken, 0)
                .get("/v1/events?wait_ms=60000&cursor="
                        + empty.get("next_cursor").asText()));
        Result result = submitTransfer(Transfer.of(TransferId.create(), "USD", payer, payee, 1));

        assertThat(page.orTimeout(30, TimeUnit.SECONDS)
                        .join()
                        .at("/events/0/position")
                        .asLong())
                .isEqualTo(result.position());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            400 | cursor=abc             | is not the next_cursor
            400 | cursor=abc&from=0      | exclude each other
            400 | from=-1                | from must be an integer
            400 | from=999999999999      | from=999999999999 is past the log's end
            400 | cursor=                | is empty
            400 | from=&limit=5          | is empty
            400 | ledgers=               | is empty
            400 | timeout_ms=            | is empty
            400 | wait_ms=60001          | wait_ms must be an integer from 0 to 60000
            400 | limit=0                | limit must be an integer
            400 | ledger=USD             | unknown query parameter
            404 | ledgers=USD,XYZ        | XYZ
            """)
    void invalidQueryNamesItsDefect(int expectedStatus, String query, String expectedMessage) {
        assertThat(member.expectProblem(expectedStatus, "GET", "/v1/events?" + query, ""))
                .contains(expectedMessage);
    }

    @Test
    void javaClientRefusesAnEmptyCursor() {
        assertThatThrownBy(() -> HexmoorClient.await(SharedCluster.getClient().readEvents(EventQuery.fromCursor(""))))
                .hasMessageContaining("cursor is empty");
    }

    private static String createToken(String principal, long account) {
        return SharedCluster.getClient()
                .createToken(principal, TokenRole.TRANSFER, List.of(new AccountRange("USD", account, account)))
                .join()
                .secret();
    }

    private static Leg createLeg(long account, long amount) {
        return new Leg("USD", account, amount);
    }

    private static Result submitTransfer(Transfer transfer) {
        return SharedCluster.getClient().submit(transfer).join();
    }
}
