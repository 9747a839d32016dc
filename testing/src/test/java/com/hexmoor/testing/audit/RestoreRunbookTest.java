package com.hexmoor.testing.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.cli.Main;
import com.hexmoor.cli.cluster.LocalCluster;
import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.AccessToken;
import com.hexmoor.protocol.model.Account;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.AccountRange;
import com.hexmoor.protocol.model.ApprovalTerms;
import com.hexmoor.protocol.model.Event;
import com.hexmoor.protocol.model.EventQuery;
import com.hexmoor.protocol.model.Hold;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Resolution;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.process.archive.Archives;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows the runbook "Every machine lost" on real processes: nothing is paid twice, nothing is stranded, and no control is undone. The
 * operator runs only the commands that the runbook has, and the members repeat only what its table tells them to.
 */
class RestoreRunbookTest {
    private static final String LEDGER = "USD";
    private static final Instant DISTANT_TIME = Instant.parse("2100-01-01T00:00:00Z");

    // Each of these accounts has a principal of its own.
    private static final long PAYER = 1;
    private static final long FUNDER = 2;
    private static final long PAYEE = 3;
    private static final long BLOCKED = 4;
    private static final long LEAKED = 5;
    private static final long APPROVER = 6;

    private record Submission(long member, LedgerOperation operation, Result result) {}

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final Map<Long, AccessToken> tokens = new HashMap<>();
    private final Map<Long, HexmoorClient> clients = new HashMap<>();
    private final List<Submission> submissions = new ArrayList<>();
    private final List<Resolution> resolutions = new ArrayList<>();
    private final List<String> revokedTokenIds = new ArrayList<>();
    private Path clusterDirectory;
    private String runbook;
    private String endedApproval;
    private Resolution adminVoid;

    @AfterEach
    void closeClients() {
        clients.values().forEach(HexmoorClient::close);
        clients.clear();
    }

    @Test
    void runbookRestoresPaymentsAndControls() throws IOException {
        String manual = Files.readString(Path.of(System.getProperty("hexmoor.checkout"), "docs", "operations.md"));
        runbook = manual.split("### Every machine lost\n", -1)[1].split("\n### ", -1)[0];
        Path archiveCopy = directory.resolve("archive-copy");
        Map<Long, Account> expectedAccounts = runAndLoseCluster(archiveCopy);

        clusterDirectory = directory.resolve("new");
        runStep("restore", Map.of("ARCHIVE_URL", "file:" + archiveCopy, "NEW_DIRECTORY", clusterDirectory));
        try (var cluster = new FaultCluster(clusterDirectory)) {
            cluster.startAllNodes();
            long restoredPosition = Long.parseLong(LocalCluster.open(clusterDirectory)
                    .getConfig()
                    .settings()
                    .values()
                    .get("restored_position"));
            assertThat(submissions).allMatch(submission -> submission.result.position() > restoredPosition);
            runStep("verify", Map.of("POSITION", restoredPosition));
            repeatControls();

            // These members are faster than all others.
            assertThat(submit(BLOCKED, createTransfer(BLOCKED, PAYEE, 1000)).code())
                    .isEqualTo(ResultCode.ACCOUNT_BLOCKED);
            assertThatThrownBy(() -> getClient(LEAKED)).hasMessageContaining("token");
            assertThat(submit(PAYER, createApprovedDebit()).code()).isEqualTo(ResultCode.FORBIDDEN);

            repeatSubmissions(FUNDER);
            repeatSubmissions(PAYER);
            repeatResolutions(cluster, restoredPosition);
            assertThat(readAccounts(cluster)).isEqualTo(expectedAccounts);
        }
    }

    /** Returns the accounts at the loss. archiveCopy gets the archive as it stood at the start of an outage. */
    private Map<Long, Account> runAndLoseCluster(Path archiveCopy) throws IOException {
        clusterDirectory = directory.resolve("old");
        Path archive = Files.createDirectory(directory.resolve("archive"));
        Map<String, String> settings = Map.of("archive_url", "file:" + archive, "archive_interval_millis", "1000");
        try (var cluster = new FaultCluster(clusterDirectory, new Topology(List.of(LEDGER), 1, 1, 0), settings)) {
            cluster.startAllNodes();
            try (HexmoorClient admin = cluster.connectClient()) {
                for (long member = PAYER; member <= APPROVER; member++) {
                    tokens.put(member, createToken(admin, member));
                    cluster.commitOperation(
                            admin, new AccountOpening(LEDGER, member, member == FUNDER ? 20_000 : 1000, 0));
                }
                endedApproval = getClient(APPROVER)
                        .createApproval(ApprovalTerms.forQuote(
                                "member-" + PAYER,
                                DISTANT_TIME,
                                new Leg(LEDGER, APPROVER, -1000),
                                new Leg(LEDGER, FUNDER, 1000)))
                        .join();
                Hold earlierHold = createHold(PAYER, 100);
                Hold voidedHold = createHold(BLOCKED, 200);
                Resolution earlierPost =
                        Resolution.createPost(LEDGER, submit(PAYER, earlierHold).position(), earlierHold.id());
                adminVoid = Resolution.createVoid(
                        LEDGER, submit(BLOCKED, voidedHold).position(), voidedHold.id());
                var store = Archives.openCluster(
                        "file:" + archive,
                        LocalCluster.open(clusterDirectory).getConfig().clusterId());
                cluster.waitUntil(
                        "the archive is complete",
                        () -> RestoreFaultTest.readRestorablePosition(store) >= adminVoid.hold());
                cluster.killNodes(cluster.listNodes(_ -> true));
                copyTree(archive, archiveCopy);
                cluster.startAllNodes();

                resolveHold(earlierPost);
                runLostOperations(admin);
                closeClients();
                return readAccounts(cluster);
            }
        }
    }

    private void runLostOperations(HexmoorClient admin) throws IOException {
        recordSubmission(PAYER, createTransfer(PAYER, PAYEE, 5000), ResultCode.INSUFFICIENT_FUNDS);
        recordSubmission(FUNDER, createTransfer(FUNDER, PAYER, 20_000), ResultCode.COMMITTED);
        recordSubmission(PAYER, createTransfer(PAYER, PAYEE, 5000), ResultCode.COMMITTED);
        Hold postedHold = createHold(PAYER, 700);
        resolveHold(Resolution.createPost(
                LEDGER, recordSubmission(PAYER, postedHold, ResultCode.COMMITTED), postedHold.id(), 300));
        Hold voidedHold = createHold(PAYER, 40);
        resolveHold(Resolution.createVoid(
                LEDGER, recordSubmission(PAYER, voidedHold, ResultCode.COMMITTED), voidedHold.id()));

        assertThat(runCommand("accounts", "update", LEDGER + ":" + BLOCKED, "--state", "blocked"))
                .isEmpty();
        assertThat(admin.resolveHold(adminVoid).join().result().isCommitted()).isTrue();
        // The archive lacks the second token altogether.
        for (AccessToken token : List.of(tokens.get(LEAKED), createToken(admin, LEAKED))) {
            admin.revokeToken(token.id()).join();
            revokedTokenIds.add(token.id());
        }
        admin.rotateApprovalKey().join();
    }

    private void repeatControls() {
        assertThat(runbook.indexOf("hexmoor approval")).isLessThan(runbook.indexOf("Admit the members"));
        runStep("accounts update", Map.of("LEDGER:ACCOUNT", LEDGER + ":" + BLOCKED, "STATE", "blocked"));
        runStep("hold void", Map.of("LEDGER", LEDGER, "POSITION", adminVoid.hold(), "ID", adminVoid.transferId()));
        runStep("token revoke", Map.of("ID", revokedTokenIds.getFirst()));
        assertThat(runCommand(findCommand("token revoke", Map.of("ID", revokedTokenIds.getLast()))))
                .contains("no token has that id");
        runStep("approval rotate-key", Map.of());
    }

    private void repeatSubmissions(long member) throws IOException {
        for (Submission submission : submissions) {
            if (submission.member == member
                    && findAction("`" + submission.result.status() + "`").startsWith("Send")) {
                assertThat(submit(member, submission.operation).code()).isEqualTo(ResultCode.COMMITTED);
            }
        }
    }

    private void repeatResolutions(FaultCluster cluster, long restoredPosition) throws IOException {
        assertThat(findAction("A post or void")).contains("`transfer_id`", "events");
        HexmoorClient resolver = getClient(PAYEE);
        for (Resolution lost : List.copyOf(resolutions)) {
            long position = lost.hold() <= restoredPosition
                    ? lost.hold()
                    : cluster.waitForValue(
                            "the hold's event arrives", () -> findHold(resolver, restoredPosition, lost.transferId()));
            resolveHold(new Resolution(LEDGER, position, lost.transferId(), lost.action(), lost.amount()));
        }
    }

    private static Optional<Long> findHold(HexmoorClient resolver, long restoredPosition, TransferId id) {
        return resolver.readEvents(EventQuery.fromPosition(restoredPosition + 1)).join().events().stream()
                .filter(event -> id.equals(event.operation().id()))
                .map(Event::position)
                .findFirst();
    }

    /** Returns the second cell of the table row whose first cell starts with prefix. */
    private String findAction(String prefix) {
        return runbook.lines()
                .filter(line -> line.startsWith("| " + prefix))
                .map(line -> line.split("\\|", -1)[2].strip())
                .findFirst()
                .orElseThrow(() -> new AssertionError("the runbook's table has no row for " + prefix));
    }

    private String[] findCommand(String name, Map<String, Object> placeholders) {
        var matcher = Pattern.compile("`hexmoor (" + name + "[^`]*)`").matcher(runbook);
        assertThat(matcher.find()).as("the runbook has the command %s", name).isTrue();
        return Arrays.stream(matcher.group(1).split(" "))
                .map(word -> placeholders.getOrDefault(word, word).toString())
                .toArray(String[]::new);
    }

    private void runStep(String name, Map<String, Object> placeholders) {
        assertThat(runCommand(findCommand(name, placeholders)))
                .as("the failure of %s", name)
                .isEmpty();
    }

    /** Returns the diagnostics if the command fails, and otherwise an empty string. */
    private String runCommand(String... arguments) {
        var diagnostics = new StringWriter();
        Stream<String> prefix =
                List.of(arguments).contains("-d") ? Stream.empty() : Stream.of("-d", clusterDirectory.toString());
        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(new StringWriter()))
                .setErr(new PrintWriter(diagnostics))
                .execute(Stream.concat(prefix, Stream.of(arguments)).toArray(String[]::new));
        return exitCode == 0 ? "" : "exit code " + exitCode + ": " + diagnostics;
    }

    private long recordSubmission(long member, LedgerOperation operation, ResultCode expectedCode) throws IOException {
        Result result = submit(member, operation);
        assertThat(result.code()).isEqualTo(expectedCode);
        submissions.add(new Submission(member, operation, result));
        return result.position();
    }

    private Result submit(long member, LedgerOperation operation) throws IOException {
        return getClient(member).submit(operation).join();
    }

    private void resolveHold(Resolution resolution) throws IOException {
        assertThat(getClient(PAYEE).resolveHold(resolution).join().result().code())
                .isEqualTo(ResultCode.COMMITTED);
        resolutions.add(resolution);
    }

    private HexmoorClient getClient(long member) throws IOException {
        ClientConfig config = ClientConfig.load(clusterDirectory.resolve("client.toml"))
                .withToken(tokens.get(member).secret());
        return clients.computeIfAbsent(
                member, _ -> HexmoorClient.connect(config, ClientOptions.DEFAULTS.withTimeout(Duration.ofMinutes(4))));
    }

    private static AccessToken createToken(HexmoorClient admin, long member) {
        return admin.createToken(
                        "member-" + member, TokenRole.TRANSFER, List.of(new AccountRange(LEDGER, member, member)))
                .join();
    }

    private Transfer createApprovedDebit() {
        return createTransfer(APPROVER, FUNDER, 1000).withExpiry(DISTANT_TIME).withApprovals(endedApproval);
    }

    private static Transfer createTransfer(long payer, long payee, long amount) {
        return Transfer.of(TransferId.create(), LEDGER, payer, payee, amount);
    }

    private static Hold createHold(long payer, long amount) {
        return createTransfer(payer, PAYEE, amount).withHold(DISTANT_TIME, "member-" + PAYEE);
    }

    private static Map<Long, Account> readAccounts(FaultCluster cluster) {
        Map<Long, Account> accounts = new HashMap<>();
        try (HexmoorClient admin = cluster.connectClient()) {
            for (long member = PAYER; member <= APPROVER; member++) {
                accounts.put(member, admin.readAccount(LEDGER, member).join().orElseThrow());
            }
        }
        return accounts;
    }

    private static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
