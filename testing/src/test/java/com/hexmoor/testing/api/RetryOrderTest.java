package com.hexmoor.testing.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.cli.cluster.LocalCluster;
import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Java client against a gateway that refuses more than 20 unanswered operations of a connection. */
class RetryOrderTest {
    private static final ClientOptions OPTIONS = ClientOptions.DEFAULTS.withTimeout(Duration.ofMinutes(2));

    @Test
    void transfersThatFundEachOtherCommitDespiteRefusals(@TempDir Path directory) throws IOException {
        var settings = new Settings(Map.of("gateway_max_operations_in_flight", "40"));
        LocalCluster cluster = LocalCluster.create(directory, new Topology(List.of("USD"), 1, 1, 0), settings);
        try {
            cluster.start();
            ClientConfig config = ClientConfig.load(directory.resolve("client.toml"));
            try (HexmoorClient client = HexmoorClient.connect(config, OPTIONS);
                    HexmoorClient control = HexmoorClient.connect(config, OPTIONS.withRetryRefusals(false))) {
                client.submitAll(List.of(new AccountOpening("USD", 0, 1, 0), new AccountOpening("USD", 1, 0, 0)))
                        .join();
                List<CompletableFuture<List<Result>>> batches = new ArrayList<>();
                for (int batch = 0; batch < 20; batch++) {
                    batches.add(client.submitAll(createRoundTrips()));
                    // This paces the batches, so that new ones are sent while earlier ones wait for a retry.
                    client.readAccount("USD", 0).join();
                }

                assertThat(batches.stream()
                                .flatMap(batch -> batch.join().stream())
                                .toList())
                        .allMatch(Result::isCommitted)
                        .extracting(Result::position)
                        .isSorted();
                assertThat(control.submitAll(createRoundTrips()).join())
                        .extracting(Result::code)
                        .contains(ResultCode.OVERLOADED);
            }
        } finally {
            cluster.stop();
        }
    }

    /** Passes the only unit of money back and forth. */
    private static List<Transfer> createRoundTrips() {
        return IntStream.range(0, 30)
                .mapToObj(index -> Transfer.of(TransferId.createRandom(), "USD", index % 2, 1 - index % 2, 1))
                .toList();
    }
}
