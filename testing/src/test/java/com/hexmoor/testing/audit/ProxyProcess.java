package com.hexmoor.testing.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** nginx or HAProxy with its shipped configuration, in which only the addresses and paths are replaced. */
record ProxyProcess(Process process, int port) implements AutoCloseable {
    private static final String NGINX_MAIN_CONFIGURATION = """
            daemon off;
            master_process off;
            pid nginx.pid;
            events {}
            http {
                access_log off;
                client_body_temp_path temporary;
                proxy_temp_path temporary;
                fastcgi_temp_path temporary;
                uwsgi_temp_path temporary;
                scgi_temp_path temporary;
                include nginx.conf;
            }
            """;

    static boolean isInstalled(String program) {
        return Stream.of(System.getenv("PATH").split(":", -1))
                .anyMatch(entry -> Files.isExecutable(Path.of(entry, program)));
    }

    static ProxyProcess startNginx(Path directory, int port) throws IOException {
        writeConfiguration(directory, "nginx.conf", port);
        Path main = Files.writeString(directory.resolve("main.conf"), NGINX_MAIN_CONFIGURATION);
        return startProgram(
                directory, port, "nginx", "-e", "stderr", "-p", directory.toString(), "-c", main.toString());
    }

    static ProxyProcess startHaproxy(Path directory, int port) throws IOException {
        Path file = writeConfiguration(directory, "haproxy.cfg", port);
        return startProgram(directory, port, "haproxy", "-db", "-f", file.toString());
    }

    boolean isListening() {
        assertThat(process.isAlive()).as("the proxy runs").isTrue();
        try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private static Path writeConfiguration(Path directory, String name, int port) throws IOException {
        List<NodeConfig> gateways = ClusterToml.read(directory.resolve("cluster.toml")).nodes().stream()
                .filter(node -> node.role() == Role.GATEWAY)
                .toList();
        String text = Files.readString(Path.of(System.getProperty("hexmoor.checkout"), "deploy", name))
                .replace(
                        "/etc/hexmoor/proxy.pem",
                        directory.resolve("keys/gateway-0.pem").toString())
                .replace("/etc/hexmoor", directory.toString())
                .replaceFirst(" :?443 ", " 127.0.0.1:" + port + " ");
        for (int index = 0; index < gateways.size(); index++) {
            text = text.replace(
                    "abc".charAt(index) + "1.example.net:7401",
                    "127.0.0.1:" + gateways.get(index).httpPort());
        }
        return Files.writeString(directory.resolve(name), text);
    }

    private static ProxyProcess startProgram(Path directory, int port, String... command) throws IOException {
        var builder = new ProcessBuilder(command).redirectErrorStream(true);
        return new ProxyProcess(
                builder.redirectOutput(directory.resolve(command[0] + ".log").toFile())
                        .start(),
                port);
    }
}
