package com.hexmoor.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a cluster is and how to authenticate: the content of client.toml.
 *
 * @param endpoints each gateway's binary port, as host:port
 * @param httpEndpoints each gateway's HTTP URL; the Java client does not use them
 * @param caFile the PEM certificates to trust, or null for the JVM's trust store
 */
public record ClientConfig(
        List<String> endpoints,
        List<String> httpEndpoints,
        String token,
        @Nullable Path caFile) {
    private static final int MAX_PORT = 65_535;

    public ClientConfig {
        endpoints = List.copyOf(endpoints);
        httpEndpoints = List.copyOf(httpEndpoints);
        if (endpoints.isEmpty()) {
            throw new IllegalArgumentException("endpoints is missing or empty");
        }
        endpoints.forEach(ClientConfig::parseEndpoint);
    }

    /** Reads a client.toml, whose ca_file is relative to the file's directory. The exception names the cause. */
    public static ClientConfig load(Path file) throws IOException {
        try {
            JsonNode root = new TomlMapper().readTree(Files.readString(file).replaceFirst("^\uFEFF", ""));
            Path caFile = root.has("ca_file") ? resolveCaFile(file, getString(root.path("ca_file"), "ca_file")) : null;
            String token = getString(root.path("token"), "token");
            return new ClientConfig(getStrings(root, "endpoints"), getStrings(root, "http_endpoints"), token, caFile);
        } catch (NoSuchFileException e) {
            throw new IOException(file + " does not exist", e);
        } catch (CharacterCodingException e) {
            throw new IOException(file + " is not UTF-8, which TOML requires", e);
        } catch (JsonProcessingException e) {
            // The cause is left out because its message can quote the line that holds the token.
            String line =
                    e.getLocation() == null ? "" : " at line " + e.getLocation().getLineNr();
            throw new IOException(file + " is not valid TOML" + line + ": " + e.getOriginalMessage());
        } catch (IllegalArgumentException e) {
            throw new IOException(file + ": " + e.getMessage(), e);
        }
    }

    public ClientConfig withToken(String newToken) {
        return new ClientConfig(endpoints, httpEndpoints, newToken, caFile);
    }

    public ClientConfig withEndpoints(List<String> newEndpoints) {
        return new ClientConfig(newEndpoints, httpEndpoints, token, caFile);
    }

    @Override
    public String toString() {
        return "ClientConfig[endpoints=" + endpoints + ", httpEndpoints=" + httpEndpoints + ", caFile=" + caFile + "]";
    }

    static InetSocketAddress parseEndpoint(String endpoint) {
        URI uri = URI.create("tls://" + endpoint);
        if (uri.getHost() == null || uri.getPort() < 1 || uri.getPort() > MAX_PORT) {
            throw new IllegalArgumentException("endpoint '" + endpoint + "' is not of the form host:port");
        }
        return InetSocketAddress.createUnresolved(uri.getHost().replaceAll("[\\[\\]]", ""), uri.getPort());
    }

    /** A local cluster's ca_file is absolute, and moves with its directory. */
    private static Path resolveCaFile(Path clientFile, String caFile) {
        Path named = clientFile.resolveSibling(caFile);
        Path sibling = clientFile.resolveSibling(named.getFileName());
        return !Files.exists(named) && Files.exists(sibling) ? sibling : named;
    }

    private static List<String> getStrings(JsonNode root, String key) {
        if (root.has(key) && !root.path(key).isArray()) {
            throw new IllegalArgumentException(key + " must be an array of strings");
        }
        List<String> values = new ArrayList<>();
        root.path(key).forEach(element -> values.add(getString(element, "each element of " + key)));
        return values;
    }

    private static String getString(JsonNode value, String name) {
        if (!value.isTextual()) {
            throw new IllegalArgumentException(name + (value.isMissingNode() ? " is missing" : " must be a string"));
        }
        return value.textValue();
    }
}
