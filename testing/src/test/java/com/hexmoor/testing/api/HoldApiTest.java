package com.hexmoor.testing.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Holds through HTTP, checked against the OpenAPI document. */
class HoldApiTest {
    private static final CheckedApi API = CheckedApi.ADMIN;

    @Test
    void onlyTheCommittedPostHasLegsInTheLog() {
        long payer = SharedCluster.openAccount("USD", 100);
        long payee = SharedCluster.openAccount("USD", 0);
        TransferId id = TransferId.create();
        String hold = API.submitTransfers("{'hold':{'until':'2100-01-01T00:00:00Z'},"
                        + CheckedApi.formatTransfer(id, payer, payee, 60).substring(1))
                .get(0)
                .get("position")
                .asText();
        assertThat(API.get("/v1/ledgers/USD/accounts/" + payer + "/holds")
                        .at("/holds/0/amount")
                        .asText())
                .isEqualTo("-60");
        String prefix = "{'ledger':'usd','hold':'%s','transfer_id':'%s',".formatted(hold, id);

        JsonNode results = API.send(
                        "POST",
                        "/v1/resolutions",
                        "{'resolutions':[" + prefix + "'action':'post','amount':45}," + prefix + "'action':'void'}]}")
                .get("results");

        assertThat(results.findValuesAsText("status")).containsExactly("committed", "rejected");
        assertThat(results.findValuesAsText("hold_state")).containsExactly("posted", "posted");
        assertThat(API.get("/v1/ledgers/USD/holds/" + hold).get("amount").asText())
                .isEqualTo("45");
        var entries = API.get("/v1/log?from=" + hold)
                .get("entries")
                .valueStream()
                .filter(entry -> entry.path("id").asText().equals(id.toString()))
                .toList();
        assertThat(entries)
                .map(entry -> entry.get("type").asText() + " "
                        + entry.path("code").asText() + entry.path("legs").findValuesAsText("amount"))
                .containsExactly("hold []", "post_hold [-45, 45]", "void_hold hold_resolved[]");
        assertThat(SharedCluster.readBalance("USD", payee)).isEqualTo(45);
    }

    @ParameterizedTest
    @CsvSource({"post, post_hold", "void, void_hold"})
    void repeatAfterTheDeadlineIsLoggedAsItsOriginal(String action, String expectedType) throws InterruptedException {
        long payer = SharedCluster.openAccount("USD", 100);
        long payee = SharedCluster.openAccount("USD", 0);
        TransferId id;
        Instant until;
        String body;
        JsonNode result;
        long holdMillis = 250;
        // A slow machine needs a longer hold to resolve it in time.
        do {
            id = TransferId.create();
            holdMillis *= 2;
            until = Instant.now().plusMillis(holdMillis);
            long hold = SharedCluster.getClient()
                    .submit(Transfer.of(id, "USD", payer, payee, 1).withHold(until, null))
                    .join()
                    .position();
            body = "{'resolutions':[{'ledger':'USD','hold':%d,'transfer_id':'%s','action':'%s'}]}"
                    .formatted(hold, id, action);
            result = API.send("POST", "/v1/resolutions", body).at("/results/0");
        } while (!result.get("status").asText().equals("committed"));

        JsonNode entries;
        JsonNode duplicate;
        do {
            Thread.sleep(Math.max(1, Instant.now().until(until).toMillis()));
            API.send("POST", "/v1/resolutions", body);
            entries = API.get("/v1/log?from=" + result.get("position").asText()).get("entries");
            JsonNode position = result.get("position");
            duplicate = entries.valueStream()
                    .filter(entry -> position.equals(entry.get("original_position")))
                    .toList()
                    .getLast();
        } while (Instant.parse(duplicate.get("time").asText()).isBefore(until));

        assertThat(duplicate.at("/repeated/type").asText()).isEqualTo(expectedType);
        assertThat(duplicate.get("repeated"))
                .isEqualTo(((ObjectNode) entries.get(0)).without(List.of("position", "time", "principal")));
    }

    @Test
    void holdsOfAnAbsentAccountAreNotFound() {
        long account = SharedCluster.openAccount("USD", 0);

        assertThat(API.get("/v1/ledgers/USD/accounts/" + account + "/holds").get("holds"))
                .isEmpty();
        assertThat(API.expectProblem(404, "GET", "/v1/ledgers/EUR/accounts/" + account + "/holds", ""))
                .contains("account=" + account + " does not exist");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        'hold':1,'transfer_id':1,'action':'expire'          | resolutions[0].action: expected post or void
        'hold':1,'transfer_id':1,'action':'post','amount':0 | resolutions[0].amount: must be at least 1
        'hold':1,'action':'post'                            | missing field 'transfer_id'
        """)
    void malformedResolutionNamesItsDefect(String fields, String expectedMessage) {
        assertThat(API.expectProblem(
                        400, "POST", "/v1/resolutions", "{'resolutions':[{'ledger':'USD'," + fields + "}]}"))
                .contains(expectedMessage);
    }
}
