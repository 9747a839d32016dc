package com.hexmoor.testing.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.hexmoor.cli.Main;
import com.hexmoor.client.ClientConfig;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.simulation.ExpectedFailure;
import com.hexmoor.testing.api.SharedCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ClientCommandsTest {
    private static final String HEADER = "ledger,account,opening_balance,overdraft_limit\n";

    private final Path directory;

    ClientCommandsTest(@TempDir Path directory) {
        this.directory = directory;
    }

    @Test
    void importIsRepeatableAndExportListsTheAccounts() throws IOException {
        long account = SharedCluster.allocateAccount();
        Path file = writeFile(HEADER + "USD," + account + ",-5,10\nEUR," + account + ",7,0\n");

        assertThat(runCommand("accounts", "import", file).assertSuccess().output())
                .startsWith("opened 2 accounts, 0 were");
        assertThat(runCommand("accounts", "import", file).assertSuccess().output())
                .startsWith("opened 0 accounts, 2 were");
        assertThat(runCommand("accounts", "export").assertSuccess().output().lines())
                .startsWith("ledger,account,balance,overdraft_limit,state")
                .containsSubsequence("USD," + account + ",-5,10,open", "EUR," + account + ",7,0,open");
    }

    @Test
    void approvalAuthorizesASubmittedLineUntilTheKeyIsRotated() throws IOException {
        long payer = SharedCluster.openAccount("USD", 100);
        long payee = SharedCluster.openAccount("EUR", 0);
        long maker = SharedCluster.openAccount("EUR", 100);
        long collector = SharedCluster.openAccount("USD", 0);
        String makerLegs = "{'ledger':'EUR','account':%d,'amount':-9},{'ledger':'USD','account':%d,'amount':10}"
                .formatted(maker, collector);
        String common = "'expires_at':'2100-01-01T00:00:00Z','legs':[" + makerLegs;
        Path terms = writeFile(("{'submitter':'admin','reusable':true,\r\n" + common + "]}").replace('\'', '"'));
        String approval = runCommand("approval", "create", terms)
                .assertSuccess()
                .parseLines()
                .getFirst()
                .get("approval")
                .asText();
        String line =
                "{'id':'ID','approvals':['%s'],%s,{'ledger':'USD','account':%d,'amount':-10},{'ledger':'EUR','account':%d,'amount':9}]}"
                        .formatted(approval, common, payer, payee)
                        .replace('\'', '"');
        UUID id = UUID.randomUUID();

        runCommand("submit", writeFile(line.replace("\"ID\"", "\"" + id + "\"")))
                .assertSuccess();
        assertThat(runCommand("lookup", "EUR", id).assertSuccess().output()).contains("\"approved_by\":[\"admin\"]");
        runCommand("approval", "rotate-key").assertSuccess();
        assertThat(runCommand("submit", writeFile(line.replace("\"ID\"", "\"" + UUID.randomUUID() + "\"")))
                        .output())
                .contains("key was rotated");
        runCommand("approval", "create", writeFile("{}")).assertFailure("missing field 'submitter'");
    }

    @Test
    void tokenHasARangeOnEveryLedgerAndAnExpiry() {
        assertThat(runCommand(
                                "token",
                                "create",
                                "--principal",
                                "bank-c",
                                "--role",
                                "read",
                                "--scope",
                                "*:5-9",
                                "--expires-at",
                                "2100-01-01")
                        .assertSuccess()
                        .output())
                .contains("[\"*:5-9\"]", "\"expires_at\":\"2100-01-01T00:00:00Z\"");
    }

    @Test
    void cutoffSelectsAPastState() throws IOException, InterruptedException {
        long payer = SharedCluster.openAccount("USD", 100);
        long payee = SharedCluster.openAccount("USD", 0);
        JsonNode first = runCommand("submit", writeFile(formatTransfer(UUID.randomUUID(), payer, payee, 60)))
                .parseLines()
                .getFirst();
        String position = first.path("position").asText();
        // The second transfer needs a later time.
        Thread.sleep(20);
        runCommand("submit", writeFile(formatTransfer(UUID.randomUUID(), payer, payee, 1)))
                .assertSuccess();

        for (String cutoff :
                List.of("--position=" + position, "--at=" + first.path("time").asText())) {
            assertThat(runCommand("accounts", "export", cutoff)
                            .assertSuccess()
                            .output()
                            .lines())
                    .contains("USD," + payer + ",40,0,open");
        }
        assertThat(getTexts(
                        runCommand("totals", "--position", position)
                                .assertSuccess()
                                .parseLines(),
                        "position"))
                .containsOnly(position);
        assertThat(getTexts(
                        runCommand("log", "export", "--from", position, "--to", position)
                                .parseLines(),
                        "position"))
                .containsExactly(position);
        runCommand("totals", "--at", "2999-01-01").assertFailure("the time is in the future");
        runCommand("totals", "--position", Long.MAX_VALUE).assertFailure("--position must be from 0 to");
        runCommand("log", "export", "--to", position, "--follow").assertFailure("exclude each other");
    }

    @Test
    void clientFileAloneIsEnough() throws IOException {
        Files.copy(SharedCluster.getDirectory().resolve("client.toml"), directory.resolve("client.toml"));

        CommandRun.runCommand(directory, "balance", "USD:" + SharedCluster.openAccount("USD", 1))
                .assertSuccess();
    }

    @Test
    void importOfAFileWithAWrongRowChangesNothing() throws IOException {
        long account = SharedCluster.allocateAccount();
        Path file = writeFile(HEADER + "USD," + account + ",5,0\nEUR," + account + ",7.50,0\n");

        runCommand("accounts", "import", file).assertFailure("line 3: opening_balance '7.50'");
        runCommand("balance", "USD:" + account).assertFailure("account USD:" + account + " does not exist");
    }

    @Test
    void importSaysWhatWasAppliedWhenAnAccountExistsWithOtherValues() throws IOException {
        long account = SharedCluster.openAccount("USD", 1);
        Path file = writeFile(HEADER + "USD," + account + ",2,0\nEUR," + account + ",7,0\n");

        runCommand("accounts", "import", file)
                .assertFailure("line 2: account_exists")
                .assertFailure("opened 1 accounts, 0 were already open, 1 exist with other values");
    }

    @Test
    void importOfALargeFileReportsItsFirstConflict() throws IOException {
        // Rows 8,193 to 12,288 of such a file are sent before rows 4,097 to 8,192.
        var rows = new ArrayList<>(Collections.nCopies(66_000, "USD," + SharedCluster.openAccount("USD", 1) + ",1,0"));
        rows.set(5000, "USD," + SharedCluster.openAccount("USD", 1) + ",2,0");
        rows.set(9000, "USD," + SharedCluster.openAccount("USD", 1) + ",2,0");

        runCommand("accounts", "import", writeFile(HEADER + String.join("\n", rows)))
                .assertFailure("line 5002: account_exists");
    }

    @Test
    void submittedTransfersAppearInEveryReadCommand() throws IOException {
        long payer = SharedCluster.openAccount("USD", 100);
        long payee = SharedCluster.openAccount("USD", 0);
        UUID id = UUID.randomUUID();
        String first = formatTransfer(id, payer, payee, 60);
        Path file = writeFile(
                String.join("\n", first, "{\"id\": 1,", formatTransfer(UUID.randomUUID(), payer, payee, 60), first));

        List<JsonNode> results = runCommand("submit", file)
                .assertFailure("line 2: invalid_transfer")
                .parseLines();

        assertThat(getTexts(results, "status")).containsExactly("committed", "refused", "rejected", "committed");
        assertThat(results.getLast().path("duplicate").asBoolean()).isTrue();
        String position = results.getFirst().path("position").asText();
        assertThat(getTexts(
                        runCommand("balance", "usd:" + payee, "USD:" + payer).parseLines(), "balance"))
                .containsExactly("60", "40");
        assertThat(getTexts(runCommand("lookup", "USD", id).parseLines(), "position"))
                .containsExactly(position);
        assertThat(getTexts(runCommand("statement", "USD:" + payer).parseLines(), "amount"))
                .containsExactly("-60");
        assertThat(runCommand("statement", "USD:" + payer, "--to", "2000-01-01")
                        .assertSuccess()
                        .output())
                .isEmpty();
        List<JsonNode> log =
                runCommand("log", "export", "--from", position).assertSuccess().parseLines();
        assertThat(log.getFirst().path("id").asText()).isEqualTo(id.toString());
        assertThat(getTexts(log, "original_position")).contains(position);
        assertThat(getTexts(log, "position"))
                .isEqualTo(LongStream.range(0, log.size())
                        .mapToObj(offset -> Long.toString(Long.parseLong(position) + offset))
                        .toList());
    }

    @Test
    @Timeout(120)
    void followPrintsOperationsThatArriveLater() throws IOException {
        long payer = SharedCluster.openAccount("USD", 100);
        long position = SharedCluster.getClient().readPosition().join();
        Process follower = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "--directory=" + SharedCluster.getDirectory(),
                        "log",
                        "export",
                        "--follow",
                        "--from=" + position)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try (BufferedReader lines = follower.inputReader()) {
            assertThat(lines.readLine()).startsWith("{\"position\":\"" + position + "\"");
            TransferId id = TransferId.createRandom();
            SharedCluster.getClient()
                    .submit(Transfer.of(id, "USD", payer, SharedCluster.allocateAccount(), 1))
                    .join();
            assertThat(lines.readLine())
                    .startsWith("{\"position\":\"" + (position + 1) + "\"")
                    .contains(id.toString());
        } finally {
            follower.destroyForcibly();
        }
    }

    @Test
    void tokenIsCreatedListedAndRevoked() throws IOException {
        Path secretFile = directory.resolve("secret");
        JsonNode token = runCommand(
                        "token",
                        "create",
                        "--principal=cli-test",
                        "--role=read",
                        "--scope=usd:1-9,EUR",
                        "--secret-file",
                        secretFile)
                .assertSuccess()
                .parseLines()
                .getFirst();

        assertThat(token.path("scope").toString()).isEqualTo("[\"USD:1-9\",\"EUR\"]");
        assertThat(token.has("token")).isFalse();
        assertThat(secretFile).isNotEmptyFile();
        assertThat(Files.getPosixFilePermissions(secretFile)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThat(runCommand("token", "list").parseLines()).contains(token);
        runCommand("token", "revoke", token.path("id").asText()).assertSuccess();
        assertThat(runCommand("token", "list").assertSuccess().parseLines()).doesNotContain(token);
    }

    @Test
    void scopeWithoutARangeCreatesNoToken() {
        runCommand("token", "create", "--principal=empty-scope", "--role=transfer", "--scope=,")
                .assertFailure("scope is empty");
    }

    @Test
    void importAndExportFollowTheTokensScope() throws IOException {
        long account = SharedCluster.allocateAccount();
        String token = runCommand(
                        "token", "create", "--principal=scoped-admin", "--role=admin", "--scope=EUR:" + account)
                .parseLines()
                .getFirst()
                .path("token")
                .asText();
        writeClientFile(loadClientFile().endpoints().getFirst(), token);
        String rows = HEADER + "EUR," + account + ",7,0\n";

        CommandRun.runCommand(directory, "accounts", "import", writeFile(rows + "USD," + account + ",5,0\n"))
                .assertFailure("outside the token's scope; no account was opened");
        assertThat(CommandRun.runCommand(directory, "accounts", "import", writeFile(rows))
                        .output())
                .startsWith("opened 1 accounts");
        assertThat(CommandRun.runCommand(directory, "accounts", "export")
                        .assertSuccess()
                        .output()
                        .lines()
                        .skip(1))
                .containsExactly("EUR," + account + ",7,0,open");
    }

    @Test
    @ExpectedFailure("the accounts after the refused import")
    void importWithARowThatTheRoleForbidsOpensNoAccount() throws IOException {
        long account = SharedCluster.allocateAccount();
        String token = runCommand(
                        "token",
                        "create",
                        "--principal=importing-member",
                        "--role=member_admin",
                        "--scope=EUR:" + account,
                        "--scope=USD:" + account)
                .parseLines()
                .getFirst()
                .path("token")
                .asText();
        writeClientFile(loadClientFile().endpoints().getFirst(), token);
        String rows = HEADER + "EUR," + account + ",0,0\nUSD," + account + ",5,0\n";

        CommandRun.runCommand(directory, "accounts", "import", writeFile(rows)).assertFailure("member_admin");

        assertThat(SharedCluster.getClient().readAccount("EUR", account).join())
                .as("the accounts after the refused import")
                .isEmpty();
    }

    @Test
    void followerWaitsForItsFirstConnection() throws IOException {
        // A socket that is bound and does not listen refuses connections.
        try (var socket = new Socket()) {
            socket.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
            writeClientFile("127.0.0.1:" + socket.getLocalPort(), "token");
            var diagnostics = new StringWriter() {
                @Override
                public void flush() {
                    if (toString().lines().count() == 2) {
                        Thread.currentThread().interrupt();
                    }
                }
            };

            Main.createCommandLine()
                    .setErr(new PrintWriter(diagnostics))
                    .execute("-d", directory.toString(), "log", "export", "--follow");

            assertThat(diagnostics.toString().lines().limit(2))
                    .hasSize(2)
                    .allMatch(line -> line.startsWith("waiting for the published order"));
        }
    }

    @Test
    @Timeout(60)
    void followerFailsOnAnUntrustedCertificate() throws IOException {
        Files.writeString(
                directory.resolve("client.toml"),
                "endpoints = ['%s']\ntoken = 'token'\n"
                        .formatted(loadClientFile().endpoints().getFirst()));

        CommandRun.runCommand(directory, "log", "export", "--follow").assertFailure("the certificate was rejected");
    }

    @Test
    void lostOutputFailsTheCommand() throws IOException {
        var output = new PrintWriter(new StringWriter());
        output.close();
        var diagnostics = new StringWriter();

        int exitCode = Main.createCommandLine()
                .setOut(output)
                .setErr(new PrintWriter(diagnostics))
                .execute(
                        "-d",
                        SharedCluster.getDirectory().toString(),
                        "accounts",
                        "import",
                        writeFile(HEADER).toString());

        new CommandRun(exitCode, "", diagnostics.toString()).assertFailure("cannot write to standard output");
    }

    @Test
    void wrongArgumentsGetOneLineThatNamesTheCause() {
        runCommand("balance", "USD-1").assertFailure("expected an account such as USD:1001");
        runCommand("balance", "XXX:1").assertFailure("ledger 'XXX' does not exist");
        runCommand("lookup", "USD", UUID.randomUUID()).assertFailure("was not found");
        runCommand("submit", directory.resolve("absent.jsonl")).assertFailure("absent.jsonl does not exist");
        runCommand("bench", "--rate=fast").assertFailure("--rate must be a number or max");
        CommandRun.runCommand(directory, "verify").assertFailure("client.toml does not exist");
    }

    static String formatTransfer(UUID id, long payer, long payee, long amount) {
        return """
                {"id":"%s","legs":[{"ledger":"USD","account":%d,"amount":%d},{"ledger":"USD","account":%d,"amount":%d}]}""".formatted(id, payer, -amount, payee, amount);
    }

    private static List<String> getTexts(List<JsonNode> objects, String field) {
        return objects.stream().map(object -> object.path(field).asText()).toList();
    }

    private static ClientConfig loadClientFile() throws IOException {
        return ClientConfig.load(SharedCluster.getDirectory().resolve("client.toml"));
    }

    private void writeClientFile(String endpoint, String token) throws IOException {
        Files.writeString(
                directory.resolve("client.toml"),
                "endpoints = ['%s']\ntoken = '%s'\nca_file = '%s'\n"
                        .formatted(endpoint, token, loadClientFile().caFile()));
    }

    private Path writeFile(String text) throws IOException {
        return Files.writeString(Files.createTempFile(directory, "input", ".txt"), text);
    }

    @Test
    @Timeout(120)
    void submitReportsAnOutOfMemoryErrorOfItsReader() {
        InputStream standardInput = System.in;
        System.setIn(new InputStream() {
            @Override
            public int read() {
                throw new OutOfMemoryError("injected");
            }

            @Override
            public int read(byte[] target, int offset, int length) {
                return read();
            }
        });
        try {
            runCommand("submit", "-").assertFailure("out of memory");
        } finally {
            System.setIn(standardInput);
        }
    }

    private static CommandRun runCommand(Object... arguments) {
        return CommandRun.runCommand(SharedCluster.getDirectory(), arguments);
    }
}
