package com.hexmoor.server.ledger.ids;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterVersion;
import com.hexmoor.server.simulation.RetainedHeap;
import com.hexmoor.server.simulation.Scheduler;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The index's heap does not grow with the number of principals, and its answers stay exact. */
class IdDomainLimitTest {
    private static final long FIRST_PRINCIPAL = 1000;
    private static final long MEMORY_BYTES = 16 << 20;
    private static final int DOMAIN_LIMIT = 8192;
    private static final int ID_COUNT = 150_000;

    @ParameterizedTest
    @ValueSource(ints = {DOMAIN_LIMIT, ID_COUNT})
    void domainsTakeNoMoreThanTheirEstimate(int principalCount) {
        assertThat(measureIndexBytes(principalCount) - measureIndexBytes(1))
                .isLessThan((long) DOMAIN_LIMIT * IdLimits.DOMAIN_BYTES);
    }

    @Test
    void domainsTakeTheirHeapFromTheFilter() {
        var fixture = new IdIndexFixture(1, MEMORY_BYTES, Map.of("id_memory_percent", "33"));
        assertThat(fixture.index.getStatistics().filterBytes()).isGreaterThan(MEMORY_BYTES / 2);

        submitIds(fixture, DOMAIN_LIMIT, DOMAIN_LIMIT);

        assertThat(fixture.index.getStatistics().filterBytes()).isLessThan(MEMORY_BYTES / 4);
        assertThat(getManifestVersion(fixture)).isEqualTo(IdManifest.VERSION);
    }

    /** The small counts exceed the limit only over several partitions, and the large ones within each. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 10, 20})
    void findsEveryIdAboveTheLimitThroughEvictionsAndPowerLosses(int newPrincipalsPerStep) {
        var fixture = new IdIndexFixture(
                newPrincipalsPerStep,
                8 << 10,
                Map.of("archive_url", "file:/archive", "id_partition_positions", "1024", "id_buffer_entries", "256"));
        long principal = FIRST_PRINCIPAL;
        for (int round = 0; round < 10; round++) {
            for (int step = 0; step < 60; step++) {
                for (int count = 0; count < newPrincipalsPerStep; count++) {
                    fixture.submit(IdPattern.createKey(principal++, 0, 1));
                }
                fixture.runRandomStep(round % 2 == 0 ? IdPattern.RANDOM : IdPattern.MIXED, 80);
                fixture.commitFiles();
                fixture.localHistoryPosition = fixture.log.size() / 2;
            }
            fixture.restartAfterPowerLoss();
        }

        fixture.checkLookups(1);
        assertThat(fixture.index.getStatistics().coldCount()).isPositive();
        assertThat(getManifestVersion(fixture)).isEqualTo(IdManifest.EVERY_DOMAIN_VERSION);
    }

    @Test
    void catalogTakesNoOrderedDomainsAboveItsLimit() {
        var fixture = new IdIndexFixture(1, 64 << 10, Map.of("id_partition_positions", "1024"));
        for (int index = 0; index < 60_000; index++) {
            fixture.submit(IdPattern.createKey(FIRST_PRINCIPAL + index / 128, 0, index));
            if (index % 100 == 0) {
                fixture.harness.runFor(Scheduler.SECOND / 4);
            }
        }

        fixture.checkLookups(7);
        assertThat(fixture.index.getStatistics().intervalCount()).isBetween(100, 128);
    }

    @Test
    void previousFormatIsKeptUntilTheHeapIsTooSmallForIt() {
        var fixture = new IdIndexFixture(1, 64 << 10, Map.of("id_buffer_entries", "1024"));
        ClusterConfig config = fixture.harness.getMachine().getFileConfig();
        fixture.harness
                .getMachine()
                .setFileConfig(config.withLayout(config.layout().withClusterVersion(ClusterVersion.INITIAL)));
        fixture.harness.getMachine().setMemoryBytes(64 << 20);
        fixture.restartAfterPowerLoss();
        submitIds(fixture, 5000, 5000);
        assertThat(getManifestVersion(fixture)).isEqualTo(IdManifest.VERSION);

        fixture.harness.getMachine().setMemoryBytes(4 << 20);
        fixture.restartAfterPowerLoss();
        fixture.completeCheckpoint();

        assertThat(getManifestVersion(fixture)).isEqualTo(IdManifest.EVERY_DOMAIN_VERSION);
        fixture.checkLookups(1);
    }

    private static int getManifestVersion(IdIndexFixture fixture) {
        return fixture.confirmed.manifest()[0];
    }

    /** It ends with two open partitions, after one has been sealed. */
    private static long measureIndexBytes(int principalCount) {
        return RetainedHeap.measureBytes(() -> {
            var fixture = new IdIndexFixture(1, MEMORY_BYTES, Map.of("id_partition_positions", "65536"));
            submitIds(fixture, principalCount, ID_COUNT - 5000);
            return fixture;
        });
    }

    private static void submitIds(IdIndexFixture fixture, int principalCount, int idCount) {
        for (int index = 0; index < idCount; index++) {
            fixture.submit(IdPattern.createKey(
                    FIRST_PRINCIPAL + index % principalCount,
                    fixture.random.nextLong() << 16,
                    fixture.random.nextLong()));
            if (index % 1000 == 0) {
                fixture.harness.runFor(Scheduler.SECOND / 4);
            }
        }
        fixture.awaitChecks();
        fixture.completeCheckpoint();
        fixture.harness.runFor(10 * Scheduler.SECOND);
    }
}
