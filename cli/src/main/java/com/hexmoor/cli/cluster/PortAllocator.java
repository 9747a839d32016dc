package com.hexmoor.cli.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Finds consecutive free loopback ports below the ephemeral range, so that no outgoing connection takes the port of a
 * stopped node. Claim files keep other clusters of this user away from ports that are not bound at the moment.
 */
final class PortAllocator {
    private static final int FIRST_PORT = 10_000;
    private static final int END_PORT = 32_000;
    private static final int MAX_ATTEMPTS = 1000;
    private static final Pattern CLAIM_NAME = Pattern.compile("([0-9]{1,5})-([0-9]{1,5})");

    private record Claim(int firstPort, int endPort) {}

    private PortAllocator() {}

    /** Returns the first of portCount ports, which stay claimed while clusterDirectory exists. */
    static synchronized int claimPorts(int portCount, Path clusterDirectory) throws IOException {
        Path claimDirectory =
                Path.of(System.getProperty("java.io.tmpdir"), "hexmoor-ports-" + System.getProperty("user.name"));
        Files.createDirectories(claimDirectory);
        try (var _ = LocalCluster.lockFile(claimDirectory.resolve("lock"))) {
            List<Claim> claims = readClaims(claimDirectory);
            for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
                int firstPort = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT - portCount);
                int endPort = firstPort + portCount;
                if (claims.stream().noneMatch(claim -> claim.firstPort < endPort && firstPort < claim.endPort)
                        && IntStream.range(firstPort, endPort).allMatch(PortAllocator::isFree)) {
                    Files.writeString(claimDirectory.resolve(firstPort + "-" + endPort), clusterDirectory.toString());
                    return firstPort;
                }
            }
        }
        throw new IOException("found no " + portCount
                + " consecutive free ports; remove unused cluster directories, which " + claimDirectory + " lists");
    }

    private static List<Claim> readClaims(Path claimDirectory) throws IOException {
        List<Claim> claims = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(claimDirectory)) {
            for (Path file : files) {
                Matcher name = CLAIM_NAME.matcher(file.getFileName().toString());
                if (!name.matches()) {
                    continue;
                }
                if (Files.exists(Path.of(Files.readString(file)))) {
                    claims.add(new Claim(Integer.parseInt(name.group(1)), Integer.parseInt(name.group(2))));
                } else {
                    Files.delete(file);
                }
            }
        }
        return claims;
    }

    private static boolean isFree(int port) {
        try (var socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
