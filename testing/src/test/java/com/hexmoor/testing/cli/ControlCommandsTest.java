package com.hexmoor.testing.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.hexmoor.testing.api.SharedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The controls and holds, through the command line alone. */
class ControlCommandsTest {
    private final Path directory;
    private final long payer = SharedCluster.openAccount("USD", 1000);
    private final long payee = SharedCluster.openAccount("USD", 0);

    ControlCommandsTest(@TempDir Path directory) {
        this.directory = directory;
    }

    @Test
    void blockedAccountIsDefundedByAnOverrideAndClosed() throws IOException {
        String account = "USD:" + payer;
        runCommand("accounts", "update", account, "--state", "blocked").assertSuccess();
        assertThat(readObject("balance", account).get("state").asText()).isEqualTo("blocked");
        assertThat(submitTransfer(UUID.randomUUID(), 1000, "").get("code").asText())
                .isEqualTo("account_blocked");
        runCommand("accounts", "update", account, "--state", "closed").assertFailure("rejected, balance_not_zero");

        UUID id = UUID.randomUUID();
        submitTransfer(id, 1000, "\"override\":true,\"data\":\"order 7\",");

        JsonNode entry = readObject("lookup", "USD", id);
        assertThat(entry.get("status").asText()).isEqualTo("committed");
        assertThat(entry.get("override").asBoolean()).isTrue();
        assertThat(entry.get("data").asText()).isEqualTo("order 7");
        runCommand("accounts", "update", account, "--state", "closed").assertSuccess();
    }

    @Test
    void updateIsRepeatableByItsIdAndNamesADefect() throws IOException {
        String account = "USD:" + payer;
        String id = readObject("accounts", "update", account, "--overdraft-limit", 5)
                .get("id")
                .asText();

        assertThat(readObject("accounts", "update", account, "--overdraft-limit", 5, "--id", id)
                        .get("duplicate")
                        .asBoolean())
                .isTrue();
        assertThat(readObject("balance", account).get("overdraft_limit").asLong())
                .isEqualTo(5);
        runCommand("accounts", "update", account).assertFailure("--state or --overdraft-limit is required");
        runCommand("accounts", "update", account, "--state", "shut").assertFailure("state must be open");
        runCommand("accounts", "update", "EUR:" + payer, "--state", "open").assertFailure("account_not_found");
    }

    @Test
    void widestTransferFitsInALine() throws IOException {
        String legs = IntStream.range(0, 1024)
                .mapToObj(leg -> "{\"ledger\": \"USD\", \"account\": \"%d\", \"amount\": \"%d\"}"
                        .formatted(Long.MAX_VALUE - leg, leg % 2 == 0 ? -1_000_000_000L : 1_000_000_000L))
                .collect(Collectors.joining(", "));

        JsonNode result = submitLine("{\"id\": \"" + UUID.randomUUID() + "\", \"legs\": [" + legs + "]}");

        assertThat(result.get("code").asText()).isEqualTo("account_not_found");
    }

    @Test
    void memberAdminTokenHasItsScopeAndExpiry() throws IOException {
        JsonNode token = readObject(
                "token",
                "create",
                "--principal",
                "member-" + payer,
                "--role",
                "member_admin",
                "--scope",
                "*:" + payer + "-" + payee,
                "--expires-at",
                "2100-01-01");

        assertThat(token.get("role").asText()).isEqualTo("member_admin");
        assertThat(token.at("/scope/0").asText()).isEqualTo("*:" + payer + "-" + payee);
        assertThat(Instant.parse(token.get("expires_at").asText())).isEqualTo("2100-01-01T00:00:00Z");
    }

    @Test
    void holdIsListedPostedInPartAndThenNotVoided() throws IOException {
        UUID id = UUID.randomUUID();
        long hold = submitTransfer(id, 600, "\"hold\":{\"until\":\"2100-01-01T00:00:00Z\"},")
                .get("position")
                .asLong();
        assertThat(readObject("hold", "list", "USD:" + payer).get("hold").asLong())
                .isEqualTo(hold);

        runCommand("hold", "post", "USD", hold, id, "--amount", 250).assertSuccess();

        runCommand("hold", "void", "USD", hold, id).assertFailure("the hold is posted");
        assertThat(readObject("hold", "show", "USD", hold).get("amount").asLong())
                .isEqualTo(250);
        assertThat(readObject("balance", "USD:" + payer).get("available").asLong())
                .isEqualTo(750);
        runCommand("hold", "list", "EUR:" + payer).assertFailure("does not exist");
    }

    /** fields ends with a comma, unless it is empty. */
    private JsonNode submitTransfer(UUID id, long amount, String fields) throws IOException {
        return submitLine("{" + fields
                + ClientCommandsTest.formatTransfer(id, payer, payee, amount).substring(1));
    }

    private JsonNode submitLine(String line) throws IOException {
        return readObject("submit", Files.writeString(directory.resolve("transfer.jsonl"), line));
    }

    private static JsonNode readObject(Object... arguments) throws IOException {
        return runCommand(arguments).assertSuccess().parseLines().getFirst();
    }

    private static CommandRun runCommand(Object... arguments) {
        return CommandRun.runCommand(SharedCluster.getDirectory(), arguments);
    }
}
