package com.hexmoor.testing.api;

import static com.hexmoor.testing.api.CheckedApi.ADMIN;
import static com.hexmoor.testing.api.CheckedApi.formatTransfer;
import static com.hexmoor.testing.api.CheckedApi.parseJson;
import static com.hexmoor.testing.api.SharedCluster.allocateAccount;
import static com.hexmoor.testing.api.SharedCluster.openAccount;
import static com.hexmoor.testing.api.SharedCluster.readBalance;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.UUID.randomUUID;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.hexmoor.protocol.model.Duplicate;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Transfer;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpApiTest {
    private final long payer = openAccount("USD", 100_000);
    private final long payee = openAccount("USD", 0);

    @Test
    void returnsEachTransfersOwnResultInOrder() {
        UUID id = randomUUID();
        String body = String.join(
                ",",
                formatTransfer(id, payer, payee, 100),
                formatTransfer(randomUUID(), payer, payee, 1).replace("'amount':1", "'amount':1.5"),
                formatTransfer(randomUUID(), payee, payer, 60),
                formatTransfer(randomUUID(), payee, payer, 60),
                formatTransfer(randomUUID(), payer, payee, 1).replace("USD", "XXX"),
                formatTransfer(randomUUID(), payer, payee, 1).replace("'amount':1", "'amount':2"),
                formatTransfer(id, payer, payee, 100).replace("USD", "usd"),
                formatTransfer(id, payer, payee, 101));
        JsonNode results = ADMIN.sendUnchecked("POST", "/v1/transfers", "\uFEFF{'transfers':[" + body + "]}")
                .parseJson()
                .get("results");

        assertThat(results)
                .extracting(result ->
                        result.path("code").asText(result.get("status").asText()))
                .containsExactly(
                        "committed",
                        "invalid_transfer",
                        "committed",
                        "insufficient_funds",
                        "unknown_ledger",
                        "unbalanced_legs",
                        "committed",
                        "id_conflict");
        assertThat(results.at("/1/message").asText()).startsWith("legs[1].amount");
        assertThat(results.at("/3/leg")).isEqualTo(parseJson("0"));
        assertThat(results.at("/6/duplicate").asBoolean()).isTrue();
        assertThat(results.at("/6/position")).isEqualTo(results.at("/0/position"));
        assertThat(readBalance("USD", payee)).isEqualTo(40);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{/**/}",
                "{'transfers':[NaN]}",
                "{'transfers':[+1]}",
                "{'transfers':[01]}",
                "{'transfers':[}",
                "{'transfers':[{]}",
                "{'transfers':\u001e[]}",
                "\0\0{\0",
                "{transfers:[]}"
            })
    void syntaxErrorNamesNoClassOrParserFeature(String body) {
        assertThat(ADMIN.expectProblem(400, "POST", "/v1/transfers", body))
                .startsWith("malformed JSON")
                .doesNotContain("Exception", "Feature", "java.", "jackson", "Source");
    }

    @Test
    void readsTotalsAndAccountsAtACutoff() throws InterruptedException {
        JsonNode first = ADMIN.submitTransfers(formatTransfer(randomUUID(), payer, payee, 100))
                .get(0);
        String position = first.get("position").asText();
        String time = first.get("time").asText();
        // The second transfer needs a later time.
        Thread.sleep(20);
        JsonNode second = ADMIN.submitTransfers(formatTransfer(randomUUID(), payer, payee, 1))
                .get(0);

        for (String path : List.of("/v1/ledgers", "/v1/ledgers/USD", "/v1/ledgers/USD/accounts")) {
            assertThat(ADMIN.get(path + "?position=" + position).get("position").asText())
                    .isEqualTo(position);
            assertThat(ADMIN.get(path + "?at=" + time).get("position").asLong())
                    .isBetween(Long.parseLong(position), second.get("position").asLong() - 1);
            for (String query : List.of("?at=2999-01-01T00:00:00Z", "?position=1&at=" + time)) {
                assertThat(ADMIN.sendUnchecked("GET", path + query, "")
                                .parseJson()
                                .get("code")
                                .asText())
                        .isEqualTo("invalid_request");
            }
        }
    }

    @Test
    void conflictWithAnEarlierConflictReportsTheCommittedFirstUse() {
        String legFormat = "{'ledger':'%1$s','account':%2$d,'amount':-5},{'ledger':'%1$s','account':%3$d,'amount':5}";
        String usdLegs = legFormat.formatted("USD", payer, payee);
        String eurLegs = legFormat.formatted("EUR", openAccount("EUR", 100), openAccount("EUR", 0));
        String prefix = "{'id':'" + randomUUID() + "','legs':[";

        JsonNode original = ADMIN.submitTransfers(prefix + usdLegs + "]}").get(0);
        ADMIN.submitTransfers(prefix + usdLegs + "," + eurLegs + "]}");
        JsonNode conflict = ADMIN.submitTransfers(prefix + eurLegs + "]}").get(0);

        assertThat(conflict.get("code").asText()).isEqualTo("id_conflict");
        assertThat(conflict.get("original_status").asText()).isEqualTo("committed");
        assertThat(conflict.get("original_position")).isEqualTo(original.get("position"));
    }

    @Test
    void reportsTheFirstUseOfEveryConflictingId() {
        List<UUID> ids = Stream.generate(UUID::randomUUID).limit(100).toList();
        JsonNode originals = ADMIN.submitTransfers(
                ids.stream().map(id -> formatTransfer(id, payer, payee, 2000)).toArray(String[]::new));

        JsonNode conflicts = ADMIN.submitTransfers(
                ids.stream().map(id -> formatTransfer(id, payee, payer, -2000)).toArray(String[]::new));

        assertThat(conflicts.findValuesAsText("code")).containsOnly("id_conflict");
        assertThat(conflicts.findValues("original_position")).isEqualTo(originals.findValues("position"));
        assertThat(conflicts.findValuesAsText("original_status"))
                .isEqualTo(originals.findValuesAsText("status"))
                .contains("committed", "rejected");
    }

    @ParameterizedTest
    @ValueSource(strings = {"9999-12-31T23:59:59.9999999Z", "9999-12-31T23:59:59-05:00", "0000-01-01T00:00:00+01:00"})
    void printsExtremeExpiryAsAnEquivalentRfc3339Time(String expiry) {
        UUID id = randomUUID();
        String transfer = formatTransfer(id, payer, payee, 1).replace("]}", "],'expires_at':'TIME'}");
        ADMIN.submitTransfers(transfer.replace("TIME", expiry));

        String printed =
                ADMIN.get("/v1/ledgers/USD/transfers/" + id).get("expires_at").asText();

        assertThat(printed).matches("[0-9]{4}-.*");
        assertThat(ADMIN.submitTransfers(transfer.replace("TIME", printed)).findValuesAsText("duplicate"))
                .containsExactly("true");
    }

    @Test
    void commitsLargestRequestInOrder() {
        String[] transfers = IntStream.range(0, 10_000)
                .mapToObj(_ -> formatTransfer(randomUUID(), payer, payee, 1))
                .toArray(String[]::new);
        JsonNode results = ADMIN.submitTransfers(transfers);

        assertThat(results)
                .extracting(result -> result.get("position").asLong())
                .hasSize(10_000)
                .isSorted();
        assertThat(readBalance("USD", payee)).isEqualTo(10_000);
        assertThat(ADMIN.submitTransfers()).isEmpty();
    }

    @Test
    void looksUpTransferWithItsResult() {
        UUID id = randomUUID();
        String extras =
                "],'reference':'line\\n\\u00e9','expires_at':'2999-01-01T00:00:00Z','conditions':[{'ledger':'USD','account':'%d','min_balance':'1'}]}"
                        .formatted(payee);
        JsonNode result = ADMIN.submitTransfers(
                        formatTransfer(id, payer, payee, 5).replace("]}", extras))
                .get(0);
        JsonNode found = ADMIN.get("/v1/ledgers/usd/transfers/" + id);

        assertThat(result.get("code").asText()).isEqualTo("condition_failed");
        result.properties()
                .forEach(field -> assertThat(found.get(field.getKey())).isEqualTo(field.getValue()));
        assertThat(found.get("reference").asText()).isEqualTo("line\né");
        assertThat(found.at("/legs/0/amount").textValue()).isEqualTo("-5");
        ADMIN.expectProblem(404, "GET", "/v1/ledgers/EUR/transfers/" + id, "");
    }

    @Test
    void opensAccountsRepeatedlyAndReadsThemAtOnePosition() {
        long account = allocateAccount();
        String opening =
                "{'accounts':[{'ledger':'eur','account':%d,'opening_balance':'9007199254740993','overdraft_limit':7}]}"
                        .formatted(account);
        JsonNode first = ADMIN.send("POST", "/v1/accounts", opening).at("/results/0");
        JsonNode repeat = ADMIN.send("POST", "/v1/accounts", opening).at("/results/0");
        JsonNode changed = ADMIN.send("POST", "/v1/accounts", opening.replace(":7}", ":8}"))
                .at("/results/0");
        JsonNode read = ADMIN.send(
                "POST",
                "/v1/balances",
                "{'accounts':[{'ledger':'EUR','account':%d},{'ledger':'GBP','account':%d}],'min_position':%s}"
                        .formatted(account, account, first.get("position")));

        assertThat(repeat.get("duplicate").asBoolean()).isTrue();
        assertThat(changed.get("code").asText()).isEqualTo("account_exists");
        assertThat(read.get("position").asLong())
                .isGreaterThanOrEqualTo(first.get("position").asLong());
        assertThat(read.get("balances")).isEqualTo(parseJson("""
                [{'ledger':'EUR','account':'%d','balance':'9007199254740993','held':'0','available':'9007199254740993',
                  'overdraft_limit':'7','state':'open'},
                 {'ledger':'GBP','account':'%d','code':'account_not_found'}]""".formatted(account, account)));
    }

    @Test
    void ignoresLateRetryOfAccountUpdate() {
        String path = "/v1/ledgers/USD/accounts/" + payer;
        String freeze = "{'id':'%s','state':'frozen'}".formatted(randomUUID());
        ADMIN.send("PATCH", path, freeze);
        assertThat(ADMIN.get(path).get("state").asText()).isEqualTo("frozen");
        ADMIN.send("PATCH", path, "{'id':'%s','state':'open','overdraft_limit':9}".formatted(randomUUID()));

        assertThat(ADMIN.send("PATCH", path, freeze).get("duplicate").asBoolean())
                .isTrue();
        assertThat(ADMIN.get(path).get("state").asText()).isEqualTo("open");
        assertThat(ADMIN.get(path).get("overdraft_limit").asText()).isEqualTo("9");
    }

    @Test
    void pagesStatementAndFiltersItByTime() {
        JsonNode results = ADMIN.submitTransfers(LongStream.rangeClosed(1, 5)
                .mapToObj(amount -> formatTransfer(randomUUID(), payer, payee, amount))
                .toArray(String[]::new));
        String path = "/v1/ledgers/USD/accounts/" + payee + "/entries?limit=2";
        String time = results.at("/0/time").asText();

        assertThat(readPages(path, "entries", _ -> {}))
                .extracting(entry -> entry.get("balance_after").asLong())
                .containsExactly(1L, 3L, 6L, 10L, 15L);
        assertThat(readPages(path + "&from=" + time.replace("Z", "+00:00"), "entries", _ -> {}))
                .hasSize(5);
        assertThat(readPages(path + "&to=" + time, "entries", _ -> {})).isEmpty();
    }

    @Test
    void pagesAccountsAtOnePositionWhileTransfersCommit() {
        int limit = ADMIN.get("/v1/ledgers/USD").get("account_count").asInt() - 1;
        List<JsonNode> accounts = readPages(
                "/v1/ledgers/USD/accounts?limit=" + Math.min(limit, 10_000),
                "accounts",
                _ -> ADMIN.submitTransfers(formatTransfer(randomUUID(), payer, payee, 1)));

        assertThat(accounts)
                .extracting(account -> account.get("account").asLong())
                .hasSize(limit + 1)
                .isSorted();
        assertThat(accounts)
                .filteredOn(account -> account.get("account").asLong() == payee)
                .extracting(account -> account.get("balance").asLong())
                .containsExactly(0L);
    }

    @Test
    void reportsTotalsEqualToIssued() {
        JsonNode ledgers = ADMIN.get("/v1/ledgers/").get("ledgers");

        assertThat(ledgers.findValuesAsText("ledger")).containsExactly("USD", "EUR", "GBP");
        assertThat(ledgers.findValuesAsText("total")).isEqualTo(ledgers.findValuesAsText("issued"));
    }

    @Test
    void logPagesOfLargeTransfersAreBoundedAndContiguous() {
        String credits = Stream.generate(SharedCluster::allocateAccount)
                .limit(63)
                .map(",{'ledger':'USD','account':%d,'amount':1}"::formatted)
                .collect(Collectors.joining());
        JsonNode results = ADMIN.submitTransfers(Stream.generate(UUID::randomUUID)
                .limit(1600)
                .map(id -> "{'id':'%s','legs':[{'ledger':'USD','account':%d,'amount':-63}%s]}"
                        .formatted(id, payer, credits))
                .toArray(String[]::new));

        JsonNode first = ADMIN.get(
                "/v1/log?limit=10000&from=" + results.at("/0/position").asLong());
        long nextPosition = first.get("next_position").asLong();

        assertThat(first.toString().length()).isLessThan((4 << 20) + (32 << 10));
        assertThat(first.findValues("position").getLast().asLong()).isEqualTo(nextPosition - 1);
        assertThat(ADMIN.get("/v1/log?limit=1&from=" + nextPosition)
                        .at("/entries/0/position")
                        .asLong())
                .isEqualTo(nextPosition);
    }

    @Test
    void readsLogWithDuplicateAtItsOwnPosition() {
        String transfer = formatTransfer(randomUUID(), payer, payee, 1);
        long position =
                ADMIN.submitTransfers(transfer, transfer).at("/0/position").asLong();
        JsonNode page = ADMIN.get("/v1/log?limit=3&from=" + (position - 1));

        assertThat(page.get("entries"))
                .extracting(entry -> entry.get("type").asText())
                .containsExactly("open_account", "transfer", "duplicate");
        assertThat(page.at("/entries/2").fieldNames()).toIterable().doesNotContain("status", "legs");
        assertThat(page.at("/entries/2/repeated/legs")).isEqualTo(page.at("/entries/1/legs"));
        assertThat(SharedCluster.getClient().readLog(position, 2).join().entries())
                .map(LogEntry::operation)
                .hasExactlyElementsOfTypes(Transfer.class, Duplicate.class);
        assertThat(page.at("/entries/2/original_position").asLong()).isEqualTo(position);
        assertThat(page.get("next_position").asLong()).isEqualTo(position + 2);
        assertThat(ADMIN.get("/v1/log?limit=1").at("/entries/0/type").asText()).isEqualTo("create_ledger");
        assertThat(ADMIN.get("/v1/log?from=999999999999").get("entries")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            400 | POST  | /v1/transfers                             | {'transfers':[ | malformed JSON
            400 | POST  | /v1/transfers?timeout_ms=0                | {}             | timeout_ms must be
            400 | POST  | /v1/balances                              | {'acounts':[]} | unknown field 'acounts'
            400 | PATCH | /v1/ledgers/USD/accounts/1                | {'id':1}       | 'overdraft_limit' or 'state'
            400 | GET   | /v1/log?form=1                            | ``             | unknown query parameter 'form'
            400 | GET   | /v1/log?limit=10001                       | ``             | limit must be
            400 | GET   | /v1/ledgers/USD/accounts/x                | ``             | account must be
            400 | GET   | /v1/ledgers/USD/accounts?cursor=x         | ``             | cursor
            400 | GET   | /v1/ledgers/USD/accounts/1/entries?to=now | ``             | RFC 3339
            400 | GET   | /v1/ledgers/USD/transfers/x               | ``             | id must be
            404 | GET   | /v1/ledgers/XXX                           | ``             | ledger 'XXX' does not exist
            404 | GET   | /v1/ledgers/USD/accounts/999999999999     | ``             | does not exist
            404 | GET   | /v1/ledgers/USD/accounts/99999999/entries | ``             | does not exist
            404 | GET   | /v2                                       | ``             | no route
            405 | GET   | /v1/transfers                             | ``             | only POST
            """)
    void namesCauseInProblemDocument(int status, String method, String target, String body, String expectedDetail) {
        assertThat(ADMIN.expectProblem(status, method, target, body)).contains(expectedDetail);
    }

    /** A reset would make a proxy take the gateway out of service for all of its clients. */
    @Test
    void refusesOversizedHeadersWithoutResettingTheConnection() throws IOException {
        URI gateway = URI.create(SharedCluster.getConfig().httpEndpoints().getFirst());
        var body = new byte[8 << 20];
        try (Socket socket = new Socket(gateway.getHost(), gateway.getPort())) {
            socket.setSoTimeout(60_000);
            socket.getOutputStream()
                    .write(("POST /v1/transfers HTTP/1.1\r\nContent-Length: " + body.length + "\r\na: "
                                    + "b".repeat(9000) + "\r\n\r\n")
                            .getBytes(UTF_8));
            socket.getOutputStream().write(body);

            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 431");
        }
    }

    @Test
    void answersPipelinedRequestsInOrder() throws IOException {
        URI gateway = URI.create(SharedCluster.getConfig().httpEndpoints().getFirst());
        String headers = " HTTP/1.1\r\nHost: test\r\nAuthorization: bearer " + ADMIN.token() + "\r\n";
        try (Socket socket = new Socket(gateway.getHost(), gateway.getPort())) {
            socket.setSoTimeout(60_000);
            socket.getOutputStream()
                    .write(("GET /v1/ledgers" + headers + "\r\nGET /%zz" + headers + "\r\nGET /v2" + headers
                                    + "Connection: close\r\n\r\n")
                            .getBytes(UTF_8));

            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 400", "HTTP/1.1 404");
        }
    }

    private static List<JsonNode> readPages(String target, String field, Consumer<JsonNode> afterPage) {
        List<JsonNode> elements = new ArrayList<>();
        String cursor = "";
        do {
            JsonNode page = ADMIN.get(target + "&cursor=" + cursor);
            page.get(field).forEach(elements::add);
            afterPage.accept(page);
            cursor = page.path("next_cursor").asText();
        } while (!cursor.isEmpty());
        return elements;
    }
}
