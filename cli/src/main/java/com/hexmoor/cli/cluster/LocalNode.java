package com.hexmoor.cli.cluster;

import com.hexmoor.server.bootstrap.NodeMain;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.NodeConfig;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** The process and files of one node of a {@link LocalCluster}. */
final class LocalNode {
    private static final Path SETSID = Path.of("/usr/bin/setsid");
    private static final long EXEC_TIMEOUT_NANOS = 5_000_000_000L;

    private final ClusterFiles files;
    private final NodeConfig config;
    private final Path directory;

    LocalNode(ClusterFiles files, NodeConfig config) {
        this.files = files;
        this.config = config;
        directory = files.directory().resolve("nodes").resolve(config.id());
    }

    NodeConfig getConfig() {
        return config;
    }

    Path getDataDirectory() {
        return directory.resolve("data");
    }

    void start(List<String> jvmOptions) {
        List<String> command = new ArrayList<>();
        if (Files.isExecutable(SETSID)) {
            // In its own session, the node gets no signal from the terminal of the command that started it.
            command.add(SETSID.toString());
        }
        command.addAll(NodeLauncher.createCommand(
                jvmOptions,
                List.of(
                        files.directory().toString(),
                        config.id(),
                        getDataDirectory().toString())));
        var builder = new ProcessBuilder(command)
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
        builder.environment().putAll(NodeLauncher.createEnvironment());
        try {
            Files.createDirectories(directory);
            Process process = builder.start();
            Files.writeString(getPidFile(), process.pid() + "\n");
            waitForLastExec(process);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the process of the pid file, unless it has exited or the id now belongs to another program. */
    Optional<ProcessHandle> findProcess() {
        try {
            return ProcessHandle.of(
                            Long.parseLong(Files.readString(getPidFile()).strip()))
                    .filter(this::isThisNode);
        } catch (NoSuchFileException | NumberFormatException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Sends SIGTERM, and SIGCONT so that a paused node handles it. */
    void terminate() {
        findProcess().ifPresent(process -> {
            process.destroy();
            try {
                new ProcessBuilder("sh", "-c", "kill -CONT " + process.pid())
                        .redirectError(ProcessBuilder.Redirect.DISCARD)
                        .start();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    void deletePidFile() {
        try {
            Files.deleteIfExists(getPidFile());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns whether the process has exited because repair removed its node, which cluster.toml need not say. */
    boolean wasRemoved() {
        try (Stream<String> lines = Files.lines(getLogFile(), StandardCharsets.ISO_8859_1)) {
            return lines.anyMatch(line -> line.contains("node_removed"));
        } catch (IOException e) {
            return false;
        }
    }

    /** Returns the last line of the log, which names the cause of an exit. */
    String describeExit() {
        try (Stream<String> lines = Files.lines(getLogFile(), StandardCharsets.ISO_8859_1)) {
            return lines.reduce("", (_, last) -> last).replaceFirst("^hexmoor: ", "") + " (see " + getLogFile() + ")";
        } catch (IOException e) {
            return "it has no log";
        }
    }

    /** A process has no readable arguments during an exec, when findProcess would take it for dead. */
    private void waitForLastExec(Process process) {
        long deadlineNanos = System.nanoTime() + EXEC_TIMEOUT_NANOS;
        while (process.isAlive()
                && System.nanoTime() - deadlineNanos < 0
                && !(process.info().command().orElse("").endsWith("/java") && isThisNode(process.toHandle()))) {
            LockSupport.parkNanos(1_000_000);
        }
    }

    private boolean isThisNode(ProcessHandle process) {
        return process.info()
                .arguments()
                .map(arguments -> List.of(arguments).contains(getDataDirectory().toString()))
                // A process has no readable arguments while it replaces itself.
                .orElseGet(() -> describeExit().contains(NodeMain.RELAUNCH_EVENT));
    }

    private Path getPidFile() {
        return directory.resolve("pid");
    }

    private Path getLogFile() {
        return directory.resolve("node.log");
    }
}
