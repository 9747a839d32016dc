package com.hexmoor.cli;

import com.hexmoor.cli.accounts.AccountsCommand;
import com.hexmoor.cli.bench.BenchCommand;
import com.hexmoor.cli.cluster.ClusterCommand;
import com.hexmoor.cli.cluster.InitCommand;
import com.hexmoor.cli.cluster.LedgerCommand;
import com.hexmoor.cli.cluster.NodeCommand;
import com.hexmoor.cli.cluster.PrepareUpgradeCommand;
import com.hexmoor.cli.cluster.RecoverCommand;
import com.hexmoor.cli.cluster.ReplaceCommand;
import com.hexmoor.cli.cluster.RestoreCommand;
import com.hexmoor.cli.cluster.RotateKeysCommand;
import com.hexmoor.cli.cluster.StatusCommand;
import com.hexmoor.cli.cluster.VerifyCommand;
import com.hexmoor.cli.command.ApprovalCommand;
import com.hexmoor.cli.command.BalanceCommand;
import com.hexmoor.cli.command.EventsCommand;
import com.hexmoor.cli.command.HoldCommand;
import com.hexmoor.cli.command.LogCommand;
import com.hexmoor.cli.command.LookupCommand;
import com.hexmoor.cli.command.RootCommand;
import com.hexmoor.cli.command.StatementCommand;
import com.hexmoor.cli.command.SubmitCommand;
import com.hexmoor.cli.command.TokenCommand;
import com.hexmoor.cli.command.TotalsCommand;
import com.hexmoor.cli.demo.DemoCommand;
import com.hexmoor.server.bootstrap.NodeMain;
import com.hexmoor.server.runtime.Release;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The hexmoor command. Any exception becomes one line on standard error and a non-zero exit code. */
@Command(
        name = "hexmoor",
        versionProvider = Main.Version.class,
        description = "A deterministic, replicated multi-ledger transaction engine.",
        synopsisSubcommandLabel = "COMMAND")
public final class Main implements RootCommand {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            LedgerCommand.class,
            InitCommand.class,
            RecoverCommand.class,
            RestoreCommand.class,
            ReplaceCommand.class,
            RotateKeysCommand.class,
            NodeCommand.class,
            PrepareUpgradeCommand.class,
            StatusCommand.class,
            AccountsCommand.class,
            SubmitCommand.class,
            BalanceCommand.class,
            TotalsCommand.class,
            StatementCommand.class,
            LookupCommand.class,
            ApprovalCommand.class,
            HoldCommand.class,
            TokenCommand.class,
            EventsCommand.class,
            LogCommand.class,
            VerifyCommand.class,
            BenchCommand.class);

    @Option(
            names = {"-d", "--directory"},
            paramLabel = "DIRECTORY",
            scope = ScopeType.INHERIT,
            description = "The cluster directory (default: .hexmoor).")
    Path directory = Path.of(".hexmoor");

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean helpRequested;

    @Option(
            names = {"-V", "--version"},
            versionHelp = true,
            description = "Show the version.")
    boolean versionRequested;

    /** Reads the version from the jar's manifest. */
    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"hexmoor " + Release.VERSION};
        }
    }

    public static void main(String[] arguments) {
        // Building every subcommand's model takes longer than most commands run, and a node's start does it twice.
        List<Class<?>> named = SUBCOMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        System.exit(createCommandLine(named.isEmpty() ? SUBCOMMANDS : named).execute(arguments));
    }

    @Override
    public Path getDirectory() {
        return directory;
    }

    @Override
    public CommandLine createNestedCommandLine() {
        return createCommandLine();
    }

    /** Returns the command, ready to execute; tests may redirect its output. */
    public static CommandLine createCommandLine() {
        return createCommandLine(SUBCOMMANDS);
    }

    private static CommandLine createCommandLine(List<Class<?>> subcommands) {
        var commandLine = new CommandLine(new Main());
        subcommands.forEach(commandLine::addSubcommand);
        return commandLine
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setExecutionStrategy(Main::executeCommand)
                .setParameterExceptionHandler((exception, _) -> {
                    CommandLine command = exception.getCommandLine();
                    String name = command.getCommandSpec().qualifiedName();
                    printError(command, describe(exception) + " (see " + name + " --help)");
                    return CommandLine.ExitCode.USAGE;
                })
                .setExecutionExceptionHandler((exception, command, _) -> {
                    if (System.getenv("HEXMOOR_DEBUG") != null) {
                        exception.printStackTrace(command.getErr());
                    }
                    printError(command, describe(exception));
                    return command.getCommand() instanceof NodeCommand
                            ? NodeMain.getStartExitCode(exception)
                            : CommandLine.ExitCode.SOFTWARE;
                });
    }

    /** Fails a command whose text output was lost, which PrintWriter and PrintStream report only on request. */
    private static int executeCommand(CommandLine.ParseResult arguments) {
        int exitCode = new CommandLine.RunLast().execute(arguments);
        CommandLine command = arguments.asCommandLineList().getLast();
        if (exitCode == 0 && (command.getOut().checkError() || System.out.checkError())) {
            printError(command, "cannot write to standard output");
            return CommandLine.ExitCode.SOFTWARE;
        }
        return exitCode;
    }

    private static void printError(CommandLine command, String message) {
        command.getErr().println("hexmoor: " + message.replaceAll("\\s*\\R\\s*", " "));
        command.getErr().flush();
    }

    private static String describe(Throwable failure) {
        boolean isWrapper = failure instanceof CompletionException
                || failure instanceof ExecutionException
                || failure instanceof UncheckedIOException;
        if (isWrapper && failure.getCause() != null) {
            return describe(failure.getCause());
        }
        return switch (failure) {
            case NoSuchFileException missing -> missing.getFile() + " does not exist";
            case AccessDeniedException denied -> "access to " + denied.getFile() + " is denied";
            default -> failure.getMessage() == null ? failure.toString() : failure.getMessage();
        };
    }
}
