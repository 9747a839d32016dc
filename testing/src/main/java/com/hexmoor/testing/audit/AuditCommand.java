package com.hexmoor.testing.audit;

import com.hexmoor.client.ClientConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The entry point of bin/audit. */
@Command(
        name = "audit",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Record client traffic while you inject faults, and check it against every guarantee."
                + " Exits with 1 on a violation, and with 2 if it cannot run. Use a test cluster only.")
public final class AuditCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Option(names = "-d", description = "The directory with client.toml, which needs an admin token.")
    Path directory = Path.of(".hexmoor");

    @Option(names = "--rate", description = "Operations a second.")
    int rate = 5000;

    @Option(names = "--read-rate", description = "Reads a second.")
    int readRate = 1000;

    @Option(names = "--duration", description = "Seconds of load.")
    int durationSeconds = 60;

    @Option(names = "--accounts", description = "Accounts on all ledgers together.")
    long accountCount = 100_000;

    @Option(names = "--customer-balance", description = "A customer's opening balance; the mean amount is 10,000.")
    long customerBalance = 1_000_000;

    @Option(names = "--call-timeout", description = "Seconds until a submission's result is unknown.")
    int callTimeoutSeconds = 5;

    @Option(names = "--recovery-timeout", description = "Seconds to wait for the cluster after the load.")
    int recoveryTimeoutSeconds = 300;

    @Option(
            names = "--upgrade-second",
            description = "Until this second of the load, send only requests that release 1.0.0 supports.")
    int upgradeSecond;

    @Option(
            names = "--restored",
            description = "After the check, wait for client.toml in this directory, and check that restored cluster.")
    @Nullable
    Path restoredDirectory;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new AuditCommand())
                .setExecutionExceptionHandler((exception, commandLine, _) -> {
                    commandLine.getErr().println("audit: " + exception);
                    return 2;
                })
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter diagnostics = command.commandLine().getErr();
        var options = new Audit.Options(
                rate,
                readRate,
                accountCount,
                customerBalance,
                Duration.ofSeconds(callTimeoutSeconds),
                Duration.ofSeconds(recoveryTimeoutSeconds),
                Duration.ofSeconds(upgradeSecond));
        try (var audit = new Audit(ClientConfig.load(directory.resolve("client.toml")), options, diagnostics)) {
            if (upgradeSecond == 0) {
                audit.startApprovals();
                audit.startHolds();
                audit.startDelegation();
                audit.startAccess();
                audit.startEvents();
            }
            diagnostics.println("load started");
            Thread.sleep(Duration.ofSeconds(durationSeconds));
            boolean hasPassed = printReport(audit.finish());
            if (restoredDirectory != null) {
                Path clientFile = restoredDirectory.resolve("client.toml");
                diagnostics.println("waiting for " + clientFile);
                while (!Files.exists(clientFile)) {
                    Thread.sleep(Duration.ofSeconds(1));
                }
                hasPassed &= printReport(audit.checkRestoredCluster(ClientConfig.load(clientFile)));
            }
            return hasPassed ? 0 : 1;
        }
    }

    /** Returns whether every promise held. */
    private boolean printReport(AuditReport report) {
        command.commandLine().getOut().println(report);
        return report.listViolatedPromises().isEmpty();
    }
}
