package com.hexmoor.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientConfigTest {
    @TempDir
    Path directory;

    @Test
    void loadsFileWithByteOrderMarkAndResolvesCaFile() throws IOException {
        ClientConfig config = load("\uFEFFendpoints = ['[::1]:7000']\r\ntoken = 'secret'\r\nca_file = 'ca.pem'\r\n");

        assertThat(config)
                .isEqualTo(new ClientConfig(List.of("[::1]:7000"), List.of(), "secret", directory.resolve("ca.pem")));
        assertThat(config.toString()).doesNotContain("secret");
    }

    @Test
    void findsCaFileOfMovedDirectory() throws IOException {
        Path caFile = Files.createFile(directory.resolve("ca.pem"));
        ClientConfig config =
                load("endpoints = ['a:1']\ntoken = 't'\nca_file = '" + directory.resolve("old/ca.pem") + "'");

        assertThat(config.caFile()).isEqualTo(caFile);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            endpoints = ['a:1']                    | token is missing
            token = 'secret'                       | endpoints is missing
            token = 'secret';endpoints = 'a:1'     | endpoints must be an array
            token = 'secret';endpoints = ['a']     | not of the form host:port
            token = 'secret;endpoints = ['a:1']    | not valid TOML at line
            """)
    void namesCauseWithoutToken(String content, String expected) {
        assertThatIOException()
                .isThrownBy(() -> load(content.replace(';', '\n')))
                .withMessageContaining(expected)
                .withMessageNotContaining("secret");
    }

    private ClientConfig load(String content) throws IOException {
        return ClientConfig.load(Files.writeString(directory.resolve("client.toml"), content));
    }
}
