package com.hexmoor.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.System.Logger.Level;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * The JVM's archive of the parsed and verified classes that a node loads, in its data directory. A start without one records
 * the classes, and a second JVM writes the archive for the later starts. See journal/cold-start-on-two-cores.md.
 */
public final class ClassArchive {
    private static final String PATH_PROPERTY = "hexmoor.classArchive";
    private static final String LIST_PROPERTY = "hexmoor.classList";

    /** A data directory ignores the names that start with a dot. */
    private static final String FILE_PREFIX = ".classes-";

    /** The launcher splits options at white space, and the JVM expands % and splits an archive's path at a colon. */
    private static final Pattern UNSUPPORTED_CHARACTER = Pattern.compile("[\\s%:]");

    /** With these options the operator has chosen another archive, or none. */
    private static final Pattern CONFLICTING_OPTION = Pattern.compile("^-Xshare|^-XX:.*(AOT|Archive|ClassList)");

    /** The options on which an archive's validity depends. Others, such as a log file or an agent, would disturb the node. */
    private static final Pattern INHERITED_OPTION = Pattern.compile(
            "--add-opens=.*|--enable-native-access=.*|-Xmx.*|-XX:[+-]Use(\\w+GC|Compressed\\w+|CompactObjectHeaders)");

    private ClassArchive() {}

    /** Returns the options with which a JVM that also has otherOptions uses its archive, or else records one. */
    public static List<String> listOptions(Path dataDirectory, List<String> otherOptions) {
        Path archive = dataDirectory.toAbsolutePath().resolve(FILE_PREFIX + computeKey(otherOptions) + ".jsa");
        // The data directory may not exist yet when the JVM opens this file.
        Path classList = Path.of(System.getProperty("java.io.tmpdir"), "hexmoor-" + UUID.randomUUID() + ".classlist");
        if (UNSUPPORTED_CHARACTER.matcher(archive.toString() + classList).find()
                || otherOptions.stream().anyMatch(CONFLICTING_OPTION.asPredicate())) {
            return List.of();
        }
        String pathOption = "-D" + PATH_PROPERTY + "=" + archive;
        return Files.isRegularFile(archive)
                ? List.of(pathOption, "-XX:SharedArchiveFile=" + archive, "-XX:+VerifySharedSpaces")
                : List.of(pathOption, "-XX:DumpLoadedClassList=" + classList, "-D" + LIST_PROPERTY + "=" + classList);
    }

    /**
     * Deletes an archive that this JVM has refused. Returns the task that writes the archive of a recording JVM, with the classes
     * loaded by then. The task takes seconds, and leaves its thread at idle priority.
     */
    public static Runnable createWriteTask(EventLog log) {
        String archivePath = System.getProperty(PATH_PROPERTY);
        String listPath = System.getProperty(LIST_PROPERTY);
        try {
            if (archivePath != null && listPath != null) {
                // The JVM keeps appending to the deleted file, which thus cannot outlive the process.
                InputStream classList = Files.newInputStream(Path.of(listPath));
                Files.delete(Path.of(listPath));
                return () -> replaceArchive(classList, Path.of(archivePath), log);
            } else if (archivePath != null
                    && !System.getProperty("java.vm.info").contains("sharing")) {
                Files.deleteIfExists(Path.of(archivePath));
                throw new IOException("the JVM refused " + archivePath + ", which the next start replaces");
            }
        } catch (IOException failure) {
            logFailure(log, failure);
        }
        return () -> {};
    }

    /** Returns a value that changes with the JDK, any file of the class path, and the inherited options. */
    private static UUID computeKey(List<String> options) {
        var key = new StringBuilder(System.getProperty("java.home") + Runtime.version() + selectInherited(options));
        for (String path : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
            var file = new File(path);
            key.append(List.of(path, file.length(), file.lastModified()));
        }
        return UUID.nameUUIDFromBytes(key.toString().getBytes(UTF_8));
    }

    private static List<String> selectInherited(List<String> options) {
        return options.stream().filter(INHERITED_OPTION.asMatchPredicate()).toList();
    }

    private static void replaceArchive(InputStream classList, Path archive, EventLog log) {
        try (classList) {
            deleteFiles(archive);
            writeArchive(classList.readAllBytes(), archive);
            log.log(Level.INFO, "class_archive_written", "bytes", Files.size(archive));
        } catch (IOException | InterruptedException failure) {
            logFailure(log, failure);
        }
    }

    /** Deletes the archives of earlier releases, and the files of interrupted writes. */
    private static void deleteFiles(Path archive) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(archive.resolveSibling(""), FILE_PREFIX + "*")) {
            for (Path file : files) {
                Files.deleteIfExists(file);
            }
        }
    }

    private static void writeArchive(byte[] classList, Path archive) throws IOException, InterruptedException {
        Path listFile = archive.resolveSibling(FILE_PREFIX + "list");
        Path output = archive.resolveSibling(FILE_PREFIX + UUID.randomUUID() + ".tmp");
        try {
            // The JVM may be in the middle of the last line.
            int length = classList.length;
            while (length > 0 && classList[length - 1] != '\n') {
                length--;
            }
            Files.write(listFile, Arrays.copyOf(classList, length));
            runDump(listFile, output);
            try (FileChannel channel = FileChannel.open(output, StandardOpenOption.READ)) {
                channel.force(true);
            }
            Files.move(output, archive, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(listFile);
            Files.deleteIfExists(output);
        }
    }

    private static void runDump(Path listFile, Path output) throws IOException, InterruptedException {
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xshare:dump",
                "-Xms32m",
                "-XX:-UsePerfData",
                "-XX:SharedClassListFile=" + listFile,
                "-XX:SharedArchiveFile=" + output,
                "-cp",
                System.getProperty("java.class.path")));
        command.addAll(selectInherited(ManagementFactory.getRuntimeMXBean().getInputArguments()));
        // The child process inherits the policy.
        BatchScheduling.applyIdlePolicy();
        int exitCode = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor();
        if (exitCode != 0) {
            throw new IOException("java -Xshare:dump ended with exitCode=" + exitCode);
        }
    }

    /** Without an archive the node only starts more slowly. */
    private static void logFailure(EventLog log, Exception failure) {
        log.log(Level.INFO, "class_archive_failed", "cause", failure);
    }
}
