package com.hexmoor.server.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;

/** The layout of a cluster directory. */
public record ClusterFiles(Path directory) {
    public Path getClusterFile() {
        return directory.resolve("cluster.toml");
    }

    public Path getClientFile() {
        return directory.resolve("client.toml");
    }

    public Path getAuthorityCertificateFile() {
        return directory.resolve("ca.pem");
    }

    /** Returns the key that signs node certificates. No node reads it. */
    public Path getAuthorityKeyFile() {
        return directory.resolve("ca-key.pem");
    }

    /** Returns the key of the authority that a rotation has added to ca.pem, until it issues the node keys. */
    public Path getNextAuthorityKeyFile() {
        return directory.resolve("ca-key.next.pem");
    }

    /** Returns the file that exists while a local cluster stops as a whole, so that no gateway waits for a load balancer. */
    public Path getStopMarkerFile() {
        return directory.resolve(".stopping");
    }

    /** Returns the file with a node's private key and certificate. */
    public Path getNodeKeyFile(String nodeId) {
        return directory.resolve("keys").resolve(nodeId + ".pem");
    }

    /** Atomically replaces file with content that only its owner can read. */
    public static void writeSecret(Path file, String content) {
        write(file, content, "rw-------");
    }

    /** Atomically replaces file with content that every user can read. */
    public static void writePublic(Path file, String content) {
        write(file, content, "rw-r--r--");
    }

    private static void write(Path file, String content, String permissions) {
        try {
            Path parent = Files.createDirectories(
                    Objects.requireNonNull(file.toAbsolutePath().getParent()));
            var attribute = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
            Path temporary = Files.createTempFile(parent, ".", ".tmp", attribute);
            Files.writeString(temporary, content, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
            Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
