package com.hexmoor.cli.bench;

import com.hexmoor.cli.command.ClientCommand;
import com.hexmoor.client.HexmoorClient;
import io.netty.util.ResourceLeakDetector;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "bench",
        description = "Open a workload's accounts, run load against the cluster, and verify the results.",
        sortOptions = false,
        subcommands = BenchCommand.Merge.class)
public final class BenchCommand extends ClientCommand {
    @Mixin
    BenchOptions options = new BenchOptions();

    public BenchCommand() {
        super(DEFAULT_TIMEOUT_MILLIS);
    }

    @Override
    protected void runCommand(HexmoorClient client) throws IOException, InterruptedException {
        options.checkValues();
        // Netty's default records a stack trace for one buffer in 128.
        ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
        BenchRun run =
                new BenchRun(options, client.withTimeout(Duration.ofMillis(BULK_TIMEOUT_MILLIS)), getDiagnostics());
        run.prepareRun();
        if (!options.opensOnly) {
            ReportPrinter.printReport(
                    run.executeRun(directory.getPath(), loadConfig(), getTimeout()),
                    options.printsJson,
                    getTextOutput());
        }
    }

    @Command(name = "merge", description = "Merge the JSON reports of all the instances of one run.")
    static final class Merge implements Callable<Integer> {
        @Parameters(arity = "1..*", paramLabel = "FILE", description = "The output of each instance's bench --json.")
        List<Path> files = List.of();

        @Option(names = "--json", description = "Print the full report as JSON.")
        boolean printsJson;

        @Spec
        @SuppressWarnings("NullAway.Init")
        CommandSpec command;

        @Override
        public Integer call() throws IOException {
            List<RunResult> results = new ArrayList<>();
            for (Path file : files) {
                results.add(JsonReport.readResult(file));
            }
            ReportPrinter.printReport(
                    RunResult.mergeResults(results),
                    printsJson,
                    command.commandLine().getOut());
            return 0;
        }
    }
}
