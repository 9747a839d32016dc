package com.hexmoor.testing.api;

import static com.hexmoor.testing.api.CheckedApi.ADMIN;
import static com.hexmoor.testing.api.CheckedApi.formatTransfer;
import static com.hexmoor.testing.api.SharedCluster.openAccount;
import static com.hexmoor.testing.api.SharedCluster.readBalance;
import static java.util.UUID.randomUUID;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class AccessControlTest {
    private final long ownAccount = openAccount("USD", 100);
    private final long otherAccount = openAccount("USD", 100);
    private final String principal = "member-" + ownAccount;
    private final JsonNode token = createToken(principal, "transfer");
    /** On the gateway that did not create the token. */
    private final CheckedApi member = new CheckedApi(token.get("token").asText(), 1);

    @Test
    void requiresValidTokenOnEveryDocumentedOperationButHealth() {
        for (var path : CheckedApi.OPENAPI.get("paths").properties()) {
            for (var operation : path.getValue().properties()) {
                String method = operation.getKey().toUpperCase(Locale.ROOT);
                String target = path.getKey().replace("{ledger}", "USD").replaceAll("\\{\\w+}", "1");
                if (operation.getValue().has("security")) {
                    assertThat(target).isIn("/healthz", "/readyz");
                    assertThat(new CheckedApi("", 0)
                                    .sendUnchecked(method, target, "")
                                    .status())
                            .isEqualTo(200);
                } else {
                    new CheckedApi("", 0).expectProblem(401, method, target, "");
                    new CheckedApi("wrong", 0).expectProblem(401, method, target, "");
                }
            }
        }
    }

    @Test
    void limitsDebitsAndConditionsToScope() {
        String condition = "],'conditions':[{'ledger':'USD','account':%d,'min_balance':1}]}".formatted(otherAccount);
        JsonNode results = member.submitTransfers(
                formatTransfer(1, otherAccount, ownAccount, 1),
                formatTransfer(2, ownAccount, otherAccount, 1).replace("]}", condition),
                formatTransfer(3, ownAccount, otherAccount, 7));

        assertThat(results.findValuesAsText("status")).containsExactly("refused", "refused", "committed");
        assertThat(results.findValuesAsText("code")).containsExactly("forbidden", "forbidden");
        assertThat(readBalance("USD", otherAccount)).isEqualTo(107);
    }

    @Test
    void limitsReadsToScope() {
        String accounts = "/v1/ledgers/USD/accounts";
        assertThat(member.get(accounts).findValuesAsText("account")).containsExactly(Long.toString(ownAccount));
        for (String target : List.of(
                accounts + "/" + otherAccount,
                accounts + "/" + otherAccount + "/entries",
                "/v1/ledgers/EUR/accounts",
                "/v1/ledgers/USD/transfers/1?principal=admin",
                "/v1/ledgers/USD",
                "/v1/ledgers",
                "/v1/log",
                "/v1/tokens")) {
            member.expectProblem(403, "GET", target, "");
        }
        member.expectProblem(
                403,
                "POST",
                "/v1/balances",
                "{'accounts':[{'ledger':'USD','account':%d},{'ledger':'USD','account':%d}]}"
                        .formatted(ownAccount, otherAccount));
    }

    @Test
    void showsStateHashesOnlyToTokensThatMayReadTheLog() {
        assertThat(readStatus(ADMIN).findValues("state_hash")).isNotEmpty();
        assertThat(readStatus(member).findParents("waiting_count"))
                .isNotEmpty()
                .noneMatch(replica -> replica.has("state_hash"));
    }

    @Test
    void pagesTheTokensOfAPrincipal() {
        JsonNode second = ADMIN.send("POST", "/v1/tokens", "{'principal':'" + principal + "','role':'read'}");
        String target = "/v1/tokens?limit=1&principal=" + principal + "&cursor=";

        JsonNode page = ADMIN.get(target);
        assertThat(page.findValues("id")).containsExactly(token.get("id"));
        page = ADMIN.get(target + page.get("next_cursor").asText());
        assertThat(page.findValues("id")).containsExactly(second.get("id"));
        assertThat(ADMIN.get(target + page.get("next_cursor").asText()).has("next_cursor"))
                .isFalse();
    }

    @Test
    void limitsMonitorToMetricsAndStatus() {
        JsonNode created = ADMIN.send("POST", "/v1/tokens", "{'principal':'admin','role':'monitor'}");
        var monitor = new CheckedApi(created.get("token").asText(), 0);
        String account = "/v1/ledgers/USD/accounts/" + ownAccount;

        assertThat(ADMIN.get("/v1/tokens").findValuesAsText("role")).contains("monitor");
        assertThat(readStatus(monitor).findValues("state_hash")).isEmpty();
        assertThat(monitor.sendUnchecked("GET", "/metrics", "").status()).isEqualTo(200);
        for (String target : List.of(
                account,
                account + "/entries",
                "/v1/ledgers/USD/accounts",
                "/v1/ledgers/USD/transfers/1",
                "/v1/ledgers",
                "/v1/log",
                "/v1/tokens")) {
            monitor.expectProblem(403, "GET", target, "");
        }
        assertThat(monitor.submitTransfers(formatTransfer(randomUUID(), ownAccount, otherAccount, 1))
                        .findValuesAsText("code"))
                .containsExactly("forbidden");
    }

    @Test
    void limitsOperationsToRole() {
        var reader = new CheckedApi(createToken(principal, "read").get("token").asText(), 0);
        List<JsonNode> results = List.of(
                reader.submitTransfers(formatTransfer(1, ownAccount, otherAccount, 1))
                        .get(0),
                member.send("PATCH", "/v1/ledgers/USD/accounts/" + ownAccount, "{'id':1,'overdraft_limit':99}"),
                member.send(
                                "POST",
                                "/v1/accounts",
                                "{'accounts':[{'ledger':'USD','account':%d}]}".formatted(ownAccount))
                        .at("/results/0"));

        assertThat(results).extracting(result -> result.get("code").asText()).containsOnly("forbidden");
        member.expectProblem(403, "POST", "/v1/tokens", "{'principal':'admin','role':'admin'}");
        member.expectProblem(403, "DELETE", "/v1/tokens/1", "");
    }

    @Test
    void separatesIdsByPrincipalAndKeepsThemAcrossRotation() {
        var id = randomUUID();
        member.submitTransfers(formatTransfer(id, ownAccount, otherAccount, 1));
        var rotated =
                new CheckedApi(createToken(principal, "transfer").get("token").asText(), 0);
        var stranger = new CheckedApi(
                createToken(principal + "-b", "transfer").get("token").asText(), 0);
        String lookup = "/v1/ledgers/USD/transfers/" + id;

        assertThat(rotated.submitTransfers(formatTransfer(id, ownAccount, otherAccount, 1))
                        .at("/0/duplicate")
                        .asBoolean())
                .isTrue();
        stranger.expectProblem(404, "GET", lookup, "");
        stranger.submitTransfers(formatTransfer(id, ownAccount, otherAccount, 10));
        assertThat(readBalance("USD", ownAccount)).isEqualTo(89);
        assertThat(ADMIN.get(lookup + "?principal=" + principal)
                        .at("/legs/1/amount")
                        .asLong())
                .isEqualTo(1);
    }

    @Test
    void endsOpenConnectionsOfRevokedToken() {
        String account = "/v1/ledgers/USD/accounts/" + ownAccount;
        var config = SharedCluster.getConfig().withToken(member.token());
        try (HexmoorClient client = HexmoorClient.connect(config, ClientOptions.DEFAULTS.withPreferredGateway(1))) {
            member.get(account);
            ADMIN.send("DELETE", "/v1/tokens/" + token.get("id").asText(), "");
            // Listing the tokens waits until that gateway has the leader's table.
            JsonNode tokens = new CheckedApi(ADMIN.token(), 1).get("/v1/tokens");

            assertThat(tokens.findValuesAsText("principal")).doesNotContain(principal);
            assertThat(tokens.findValues("token")).isEmpty();
            member.expectProblem(401, "GET", account, "");
            assertThat(client.submit(Transfer.of(TransferId.of(1), "USD", ownAccount, otherAccount, 1))
                            .join()
                            .status()
                            .isFinal())
                    .isFalse();
            assertThat(readBalance("USD", ownAccount)).isEqualTo(100);
        }
    }

    private static JsonNode readStatus(CheckedApi api) {
        return api.get("/v1/status");
    }

    private JsonNode createToken(String tokenPrincipal, String role) {
        return ADMIN.send(
                "POST",
                "/v1/tokens",
                "{'principal':'%s','role':'%s','scope':[{'ledger':'USD','first_account':%d,'last_account':%d}]}"
                        .formatted(tokenPrincipal, role, ownAccount, ownAccount));
    }
}
