package com.hexmoor.testing.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.cli.cluster.LocalCluster;
import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.io.file.PathUtils;

/**
 * One small cluster of real processes for all tests of a JVM, with the ledgers USD, EUR and GBP and two gateways. Tests
 * stay independent by using their own accounts and random ids.
 */
public final class SharedCluster {
    private static final AtomicLong NEXT_ACCOUNT = new AtomicLong(1_000_000_000);
    private static final Path DIRECTORY;
    private static final LocalCluster CLUSTER;
    private static final ClientConfig CONFIG;
    private static final HexmoorClient CLIENT;

    static {
        try {
            DIRECTORY = Files.createTempDirectory("hexmoor-test");
            CLUSTER = LocalCluster.create(
                    DIRECTORY, new Topology(List.of("USD", "EUR", "GBP"), 1, 2, 0), new Settings(Map.of()));
            Runtime.getRuntime().addShutdownHook(new Thread(new Cleanup(CLUSTER, DIRECTORY)));
            CLUSTER.start();
            CONFIG = ClientConfig.load(DIRECTORY.resolve("client.toml"));
            CLIENT = HexmoorClient.connect(CONFIG);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private SharedCluster() {}

    public static Path getDirectory() {
        return DIRECTORY;
    }

    public static LocalCluster getCluster() {
        return CLUSTER;
    }

    public static ClientConfig getConfig() {
        return CONFIG;
    }

    /** Returns a client with the admin token, which tests must not close. */
    public static HexmoorClient getClient() {
        return CLIENT;
    }

    /** Returns an account number that no ledger has. */
    public static long allocateAccount() {
        return NEXT_ACCOUNT.getAndIncrement();
    }

    /** Opens a new account with no overdraft, and returns its number. */
    public static long openAccount(String ledger, long balance) {
        long account = allocateAccount();
        assertThat(CLIENT.submit(new AccountOpening(ledger, account, balance, 0))
                        .join())
                .matches(Result::isCommitted);
        return account;
    }

    public static long readBalance(String ledger, long account) {
        return CLIENT.readAccount(ledger, account).join().orElseThrow().balance();
    }

    /** A class of its own, so that it also runs after the initialization of SharedCluster has failed. */
    private record Cleanup(LocalCluster cluster, Path directory) implements Runnable {
        @Override
        public void run() {
            cluster.stop();
            try {
                PathUtils.deleteDirectory(directory);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
