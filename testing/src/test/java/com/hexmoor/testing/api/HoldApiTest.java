package com.hexmoor.testing.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.hexmoor.protocol.model.TransferId;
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
