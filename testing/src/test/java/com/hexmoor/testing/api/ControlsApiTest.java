package com.hexmoor.testing.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.TransferId;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;

/** The controls of tokens and transfers through HTTP, checked against the OpenAPI document. */
class ControlsApiTest {
    @Test
    void tokenEndsAtItsExpiry() throws InterruptedException {
        Instant expiresAt = Instant.now().plusSeconds(5).truncatedTo(ChronoUnit.SECONDS);
        JsonNode token = CheckedApi.ADMIN.send(
                "POST", "/v1/tokens", "{'principal':'expiring','role':'read','expires_at':'" + expiresAt + "'}");
        assertThat(token.get("expires_at").asText()).isEqualTo(expiresAt.toString());

        Thread.sleep(Math.max(0, Duration.between(Instant.now(), expiresAt).toMillis() + 1));
        assertThat(new CheckedApi(token.get("token").asText(), 1).expectProblem(401, "GET", "/v1/ledgers", ""))
                .contains("expired");
    }

    @Test
    void rangeOnEveryLedgerCoversOnlyItsAccounts() {
        long account = SharedCluster.openAccount("USD", 10);
        long other = SharedCluster.openAccount("USD", 10);
        SharedCluster.getClient()
                .submit(new AccountOpening("GBP", account, 7, 0))
                .join();
        String scope = "[{'ledger':'*','first_account':'%d','last_account':'%d'}]".formatted(account, account);
        JsonNode token = CheckedApi.ADMIN.send(
                "POST", "/v1/tokens", "{'principal':'everywhere','role':'transfer','scope':" + scope + "}");
        var member = new CheckedApi(token.get("token").asText(), 1);

        assertThat(token.get("scope")).isEqualTo(CheckedApi.parseJson(scope));
        assertThat(CheckedApi.ADMIN.get("/v1/tokens").findValues("scope")).contains(token.get("scope"));
        assertThat(member.submitTransfers(
                                CheckedApi.formatTransfer(1, account, other, 1),
                                CheckedApi.formatTransfer(2, other, account, 1))
                        .findValuesAsText("status"))
                .containsExactly("committed", "refused");
        assertThat(member.get("/v1/ledgers/GBP/accounts").findValuesAsText("balance"))
                .containsExactly("7");
        member.expectProblem(403, "GET", "/v1/log", "");
    }

    @Test
    void memberAdminOpensAnAccountAndManagesAToken() {
        long account = SharedCluster.allocateAccount();
        String request = "{'principal':'self-managed','role':'%s','scope':[{'ledger':'USD','first_account':" + account
                + ",'last_account':" + account + "}]}";
        var member = new CheckedApi(
                CheckedApi.ADMIN
                        .send("POST", "/v1/tokens", request.formatted("member_admin"))
                        .get("token")
                        .asText(),
                1);
        String opening = "{'ledger':'USD','account':" + account;

        assertThat(member.send(
                                "POST",
                                "/v1/accounts",
                                "{'accounts':[" + opening + ",'opening_balance':1}," + opening + "}]}")
                        .findValuesAsText("status"))
                .containsExactly("refused", "committed");
        assertThat(member.expectProblem(403, "POST", "/v1/tokens", request.formatted("admin")))
                .contains("role");
        String id = member.send("POST", "/v1/tokens", request.formatted("transfer"))
                .get("id")
                .asText();
        assertThat(member.get("/v1/tokens").findValuesAsText("role")).containsExactly("member_admin", "transfer");
        member.send("DELETE", "/v1/tokens/" + id, "");
        member.expectProblem(404, "DELETE", "/v1/tokens/1", "");
    }

    @Test
    void dataIsLoggedAndIsPartOfTheContent() {
        long payer = SharedCluster.openAccount("USD", 10);
        TransferId id = TransferId.create();
        String transfer = "{'data':'%s',"
                + CheckedApi.formatTransfer(id, payer, SharedCluster.openAccount("USD", 0), 1)
                        .substring(1);
        String data = "é".repeat(512);
        JsonNode results = CheckedApi.ADMIN.submitTransfers(
                transfer.formatted(data + "x"),
                transfer.formatted(data),
                transfer.formatted(data),
                transfer.formatted(data.substring(1) + "è"));

        assertThat(results.at("/0/message").asText()).contains("data has 1025 bytes");
        assertThat(results.findValuesAsText("status")).containsExactly("refused", "committed", "committed", "rejected");
        assertThat(results.at("/2/duplicate").asBoolean()).isTrue();
        assertThat(results.at("/3/code").asText()).isEqualTo("id_conflict");
        assertThat(CheckedApi.ADMIN
                        .get("/v1/ledgers/USD/transfers/" + id)
                        .get("data")
                        .asText())
                .isEqualTo(data);
    }
}
