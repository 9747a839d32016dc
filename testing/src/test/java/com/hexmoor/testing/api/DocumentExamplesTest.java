package com.hexmoor.testing.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs a document's curl examples as one script, and then its Java examples as one program. A json block after a curl
 * block, or a text block after a Java block, is the expected output.
 */
class DocumentExamplesTest {
    private static final Path CHECKOUT = Path.of(System.getProperty("hexmoor.checkout"));
    private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^```(\\w*)\n(.*?)^```$");
    private static final Pattern VARYING_VALUE =
            Pattern.compile("\"(position|time|next_cursor|token|approval|hold|resolution_position)\":\"[^\"]*\"");

    @TempDir
    Path workingDirectory;

    private record CodeBlock(String language, String code) {
        boolean isCurl() {
            return (language.equals("sh") || language.equals("bash")) && code.contains("curl ");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "README.md",
                "docs/api.md",
                "docs/approvals.md",
                "docs/holds.md",
                "docs/events.md",
                "docs/controls.md"
            })
    void examplesProduceDocumentedOutput(String document) throws IOException, InterruptedException {
        Files.createSymbolicLink(workingDirectory.resolve(".hexmoor"), SharedCluster.getDirectory());
        List<CodeBlock> blocks = CODE_BLOCK
                .matcher(Files.readString(CHECKOUT.resolve(document)))
                .results()
                .map(match -> new CodeBlock(match.group(1), match.group(2)))
                .toList();
        List<String> expectedJson = new ArrayList<>();
        List<String> expectedText = new ArrayList<>();
        for (int index = 1; index < blocks.size(); index++) {
            CodeBlock block = blocks.get(index);
            if (block.language().equals("json") && blocks.get(index - 1).isCurl()) {
                expectedJson.add(normalizeJson(block.code()));
            } else if (block.language().equals("text")
                    && blocks.get(index - 1).language().equals("java")) {
                expectedText.add(block.code());
            }
        }

        String curlOutput =
                runCurlExamples(blocks.stream().filter(CodeBlock::isCurl).toList());
        assertThat(curlOutput).contains("committed").doesNotContain("\"refused\"");
        expectedJson.forEach(expected -> assertThat(normalizeJson(curlOutput)).contains(expected));
        String javaOutput = runJavaExamples(
                blocks.stream().filter(block -> block.language().equals("java")).toList());
        expectedText.forEach(expected -> assertThat(javaOutput).contains(expected));
    }

    /** Leaves out the launcher's lines, because the shared cluster already runs. */
    private String runCurlExamples(List<CodeBlock> blocks) throws IOException, InterruptedException {
        String script = blocks.stream()
                .flatMap(block -> block.code().lines())
                .filter(line -> !line.startsWith("bin/"))
                .collect(Collectors.joining(
                        "\n", "curl() { command curl --noproxy '*' --fail-with-body \"$@\"; }\n", "\n"));
        return runProcess("bash", "-e", "-c", script);
    }

    private String runJavaExamples(List<CodeBlock> blocks) throws IOException, InterruptedException {
        var linesByIsImport = blocks.stream()
                .flatMap(block -> block.code().lines())
                .collect(Collectors.partitioningBy(line -> line.startsWith("import "), Collectors.joining("\n")));
        Files.writeString(workingDirectory.resolve("Example.java"), """
                %s
                import com.hexmoor.client.*;
                import com.hexmoor.protocol.model.*;
                import java.nio.file.*;
                import java.time.*;
                import java.util.*;
                class Example { public static void main(String[] arguments) throws Exception {
                %s
                }}
                """.formatted(
                        linesByIsImport.get(true), linesByIsImport.get(false)));
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        return runProcess(java, "-cp", System.getProperty("java.class.path"), "--source", "17", "Example.java");
    }

    private String runProcess(String... command) throws IOException, InterruptedException {
        Path output = workingDirectory.resolve("output.txt");
        Process process = new ProcessBuilder(command)
                .directory(workingDirectory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            assertThat(process.waitFor(2, TimeUnit.MINUTES))
                    .as("the example has ended")
                    .isTrue();
            assertThat(process.exitValue()).as(Files.readString(output)).isZero();
            return Files.readString(output);
        } finally {
            process.destroyForcibly();
        }
    }

    private static String normalizeJson(String json) {
        return VARYING_VALUE.matcher(json.replaceAll("\\s", "")).replaceAll("$1");
    }
}
