package com.hexmoor.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassArchiveTest {
    private static final List<String> OTHER_OPTIONS = List.of("-XX:+UseSerialGC", "-Xmx128m");
    private static final String ARCHIVED_CLASS = EventLog.class.getName() + " source: shared objects file";

    @TempDir
    Path directory;

    /** Stands in for a node, and exits when its archive is written. */
    static final class ArchivingProgram {
        public static void main(String[] arguments) {
            var log = new EventLog("test", Level.INFO, System.out);
            ClassArchive.createWriteTask(log).run();
            log.close();
        }

        private ArchivingProgram() {}
    }

    @Test
    void aLaterStartUsesTheArchiveAndADamagedOneIsReplaced() throws Exception {
        String classPath = createClassPath();
        Path dataDirectory = Files.createDirectory(directory.resolve("data"));
        Files.createFile(dataDirectory.resolve(".classes-of-an-earlier-release.jsa"));

        assertThat(runProgram(classPath, dataDirectory))
                .contains("class_archive_written")
                .doesNotContain(ARCHIVED_CLASS);
        assertThat(listFiles(dataDirectory)).hasSize(1);
        assertThat(runProgram(classPath, dataDirectory))
                .contains(ARCHIVED_CLASS)
                .doesNotContain("class_archive_");

        Path archive = listFiles(dataDirectory).getFirst();
        byte[] bytes = Files.readAllBytes(archive);
        Arrays.fill(bytes, bytes.length / 4, bytes.length / 4 + 100_000, (byte) 0x55);
        Files.delete(archive);
        Files.write(archive, bytes);
        assertThat(runProgram(classPath, dataDirectory))
                .contains("class_archive_failed")
                .doesNotContain(ARCHIVED_CLASS);
        assertThat(runProgram(classPath, dataDirectory)).contains("class_archive_written");
    }

    @Test
    void aFailedWriteLeavesTheProgramRunning() throws Exception {
        assertThat(runProgram(createClassPath(), directory.resolve("absent"))).contains("class_archive_failed");
    }

    @Test
    void anotherCollectorGetsAnotherArchive() {
        assertThat(ClassArchive.listOptions(directory, List.of("-XX:+UseZGC")).getFirst())
                .isNotEqualTo(ClassArchive.listOptions(directory, OTHER_OPTIONS).getFirst());
    }

    @Test
    void anUnsupportedPathOrTheOperatorsOwnArchiveGivesNoOptions() {
        assertThat(ClassArchive.listOptions(directory.resolve("a b"), OTHER_OPTIONS))
                .isEmpty();
        assertThat(ClassArchive.listOptions(directory, List.of("-XX:AOTCache=node.aot")))
                .isEmpty();
    }

    /** Returns the test's class path with a jar in place of each directory, from which the JVM archives no class. */
    private String createClassPath() {
        var paths = new ArrayList<String>();
        for (String path : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
            if (path.endsWith(".jar")) {
                paths.add(path);
            } else if (Files.isDirectory(Path.of(path, "com"))) {
                paths.add(directory.resolve(paths.size() + ".jar").toString());
                ToolProvider.findFirst("jar")
                        .orElseThrow()
                        .run(System.out, System.err, "cf0", paths.getLast(), "-C", path, "com");
            }
        }
        return String.join(File.pathSeparator, paths);
    }

    private static String runProgram(String classPath, Path dataDirectory) throws IOException, InterruptedException {
        var command = new ArrayList<>(List.of(
                System.getProperty("java.home") + "/bin/java",
                "--enable-native-access=ALL-UNNAMED",
                "-Xlog:class+load",
                "-cp",
                classPath));
        command.addAll(OTHER_OPTIONS);
        command.addAll(ClassArchive.listOptions(dataDirectory, OTHER_OPTIONS));
        command.add(ArchivingProgram.class.getName());
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }

    private static List<Path> listFiles(Path path) throws IOException {
        try (Stream<Path> files = Files.list(path)) {
            return files.toList();
        }
    }
}
