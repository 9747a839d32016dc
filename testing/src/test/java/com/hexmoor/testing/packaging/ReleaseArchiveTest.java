package com.hexmoor.testing.packaging;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses the release archive as its users do, outside the checkout. */
class ReleaseArchiveTest {
    private static final String CLIENT_PROGRAM = """
            import com.hexmoor.client.*;
            import com.hexmoor.protocol.model.*;

            public class Payment {
                public static void main(String[] arguments) throws Exception {
                    try (var client = HexmoorClient.connect(ClientConfig.load(java.nio.file.Path.of(arguments[0])))) {
                        client.submit(new AccountOpening("USD", 1, 100, 0)).join();
                        client.submit(new AccountOpening("USD", 2, 0, 0)).join();
                        Result result = client.submit(Transfer.of(TransferId.of(1), "USD", 1, 2, 30)).join();
                        System.out.println(result.status() + " " + client.readAccount("USD", 2).join().get().balance());
                    }
                }
            }
            """;

    @TempDir
    static Path directory;

    private static Path release;

    @BeforeAll
    static void unpackArchive() throws Exception {
        String output = runProgram(
                System.getProperty("hexmoor.checkout") + "/bin/package",
                directory.resolve("dist").toString());
        release = Files.createDirectory(directory.resolve("unpacked release"));
        runProgram("tar", "-xzf", output.lines().toList().getLast(), "--strip-components=1", "-C", release.toString());
    }

    @Test
    void printsTheVersion() throws Exception {
        assertThat(runProgram(release + "/bin/hexmoor", "--version"))
                .containsPattern("hexmoor [0-9]+\\.[0-9]+")
                .doesNotContain("hexmoor 1.");
    }

    @Test
    void runsTheDemo() throws Exception {
        assertThat(runProgram(release + "/bin/hexmoor", "demo")).contains("insufficient_funds");
    }

    @Test
    void aJava17ProgramCanUseTheClientJars() throws Exception {
        Files.writeString(directory.resolve("Payment.java"), CLIENT_PROGRAM);
        String classPath = release + "/client/*:.";
        String javaHome = System.getProperty("java.home");
        runProgram(javaHome + "/bin/javac", "--release", "17", "-cp", classPath, "Payment.java");
        try {
            runProgram(
                    release + "/bin/hexmoor",
                    "cluster",
                    "start",
                    "--ledgers",
                    "USD",
                    "--gateways",
                    "1",
                    "--standby-nodes",
                    "0");
            assertThat(runProgram(
                            findJava17().orElse(javaHome) + "/bin/java",
                            "-cp",
                            classPath,
                            "Payment",
                            ".hexmoor/client.toml"))
                    .contains("committed 30");
        } finally {
            runProgram(release + "/bin/hexmoor", "cluster", "stop");
        }
    }

    @Test
    void shipsTheClientWithSourcesAndJavadoc() {
        assertThat(release.resolve("client/javadoc/com/hexmoor/client/HexmoorClient.html"))
                .exists();
        for (String module : List.of("client", "protocol")) {
            for (String suffix : List.of(".pom", "-sources.jar", "-javadoc.jar")) {
                assertThat(release.resolve("client/maven/com/hexmoor/hexmoor-" + module))
                        .isDirectoryRecursivelyContaining("glob:**" + suffix);
            }
        }
    }

    private static Optional<String> findJava17() {
        return Stream.ofNullable(new File("/usr/lib/jvm").listFiles())
                .flatMap(Stream::of)
                .filter(home -> home.getName().contains("-17") && new File(home, "bin/java").canExecute())
                .map(File::toString)
                .findFirst();
    }

    private static String runProgram(String... command) throws IOException, InterruptedException {
        Path outputFile = Files.createTempFile(directory, "output", ".txt");
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        if (!process.waitFor(10, TimeUnit.MINUTES)) {
            process.destroy();
        }
        assertThat(process.waitFor()).as(Files.readString(outputFile)).isZero();
        return Files.readString(outputFile);
    }
}
