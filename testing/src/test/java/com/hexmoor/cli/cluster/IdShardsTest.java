package com.hexmoor.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.cli.verify.Verification;
import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.client.LogReader;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.AccountUpdate;
import com.hexmoor.protocol.model.Condition;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.bootstrap.ClusterInitializer;
import com.hexmoor.server.config.ClusterConfig;
import com.hexmoor.server.config.ClusterFiles;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.config.Role;
import com.hexmoor.server.config.Settings;
import com.hexmoor.server.config.Topology;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class IdShardsTest {
    private static final List<String> LEDGERS = List.of("USD", "EUR", "GBP", "JPY");
    private static final int ACCOUNT_COUNT = 40;
    private static final int ID_COUNT = 20_000;
    /** Small enough that most retries need a cold check on the shard, and a file on the ledger. */
    private static final Settings SETTINGS = new Settings(
            Map.of("id_buffer_entries", "256", "history_page_bytes", "4096", "history_segment_bytes", "32768"));

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<LedgerOperation> submitted = new ArrayList<>();

    @Test
    void reusedIdsGiveSerialOutcomesWhileAShardReplicaIsDown(@TempDir Path directory) throws IOException {
        LocalCluster cluster = createCluster(new ClusterFiles(directory));
        try {
            cluster.start();
            try (HexmoorClient client = HexmoorClient.connect(ClientConfig.load(directory.resolve("client.toml")))) {
                var results = new ArrayList<Result>();
                for (int round = 0; round < 60; round++) {
                    if (round == 40) {
                        cluster.killNode("shard-0");
                    }
                    Stream.generate(() -> client.submit(drawOperation())).limit(500).toList().stream()
                            .map(CompletableFuture::join)
                            .forEach(results::add);
                }
                Verification verification = Verification.verifyCluster(client, new PrintWriter(Writer.nullWriter()));
                assertThat(verification.mismatches().getDescriptions()).isEmpty();
                verification.requireAllReplicas();
                Set<List<Object>> published = readPublishedResults(client, verification.position());
                assertThat(results).allMatch(result -> published.contains(listFields(result)));
                assertThat(results).anyMatch(Result::duplicate);
                assertThat(results.stream().map(Result::code).distinct())
                        .contains(
                                ResultCode.ID_CONFLICT,
                                ResultCode.ACCOUNT_EXISTS,
                                ResultCode.EXPIRED,
                                ResultCode.CONDITION_FAILED,
                                ResultCode.INSUFFICIENT_FUNDS);
            }
        } finally {
            cluster.stop();
        }
    }

    private static LocalCluster createCluster(ClusterFiles files) {
        var nodes = new ArrayList<>(new Topology(LEDGERS, 2, 1, 0, 1)
                .createCluster(new UUID(0, 0), "", SETTINGS)
                .nodes());
        for (int number = 0; number < 2 * ClusterConfig.ZONE_COUNT; number++) {
            nodes.add(new NodeConfig(
                    nodes.size(),
                    "shard-" + number,
                    Role.SHARD,
                    number % ClusterConfig.ZONE_COUNT,
                    Topology.LOOPBACK_HOST,
                    0,
                    0,
                    0,
                    List.of()));
        }
        List<NodeConfig> placed = LocalCluster.assignFreePorts(nodes, files);
        ClusterInitializer.initialize(
                files, (clusterId, tokenHash) -> new ClusterConfig(clusterId, LEDGERS, placed, tokenHash, SETTINGS));
        return LocalCluster.open(files.directory());
    }

    private static Set<List<Object>> readPublishedResults(HexmoorClient client, long endPosition) {
        var published = new HashSet<List<Object>>();
        for (LogReader log = client.openLogReader(1, endPosition); log.readNext(); ) {
            RecordPage.Cursor record = log.getRecord();
            long position = record.getOriginalPosition() == 0 ? record.getPosition() : record.getOriginalPosition();
            published.add(listFields(Result.fromOutcome(null, record.getOutcome(), position, 0)));
        }
        return published;
    }

    private static List<Object> listFields(Result result) {
        return List.of(result.position(), result.code(), result.leg(), result.condition(), result.duplicate());
    }

    private LedgerOperation drawOperation() {
        TransferId id = TransferId.of(1 + random.nextInt(ID_COUNT));
        int kind = submitted.size() < 400 ? 0 : random.nextInt(20);
        submitted.add(
                switch (kind) {
                    case 0 ->
                        new AccountOpening(drawLedger(), random.nextInt(ACCOUNT_COUNT), 200L + random.nextInt(2), 0);
                    case 1 ->
                        new AccountUpdate(id, drawLedger(), random.nextInt(ACCOUNT_COUNT), random.nextLong(100), null);
                    case 2, 3, 4, 5, 6 ->
                        submitted.get(submitted.size()
                                - 1
                                - random.nextInt(Math.min(submitted.size(), 1 << random.nextInt(16))));
                    default -> drawTransfer(id);
                });
        return submitted.getLast();
    }

    private Transfer drawTransfer(TransferId id) {
        var legs = new ArrayList<Leg>();
        for (int remaining = random.nextBoolean() ? 1 : random.nextInt(2, 5); remaining > 0; remaining--) {
            String ledger = drawLedger();
            long amount = random.nextLong(1, 150);
            legs.add(random.nextInt(legs.size() + 1), new Leg(ledger, random.nextInt(ACCOUNT_COUNT), -amount));
            legs.add(new Leg(ledger, random.nextInt(ACCOUNT_COUNT), amount));
        }
        Transfer transfer = Transfer.of(id, legs.toArray(Leg[]::new));
        return switch (random.nextInt(10)) {
            case 0 ->
                transfer.withConditions(
                        Condition.requireMinBalance(drawLedger(), random.nextInt(ACCOUNT_COUNT), 50),
                        Condition.requireMaxBalance(drawLedger(), random.nextInt(ACCOUNT_COUNT), 400));
            case 1 -> transfer.withExpiry(Instant.ofEpochSecond(random.nextBoolean() ? 1 : 1L << 33));
            case 2 -> transfer.withReference("invoice");
            default -> transfer;
        };
    }

    private String drawLedger() {
        return LEDGERS.get(random.nextInt(LEDGERS.size()));
    }
}
