package com.hexmoor.server.sequencer.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.schema.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogCatalogTest {
    private final LogCatalog common = addManifests(LogCatalog.EMPTY.addBranch(1), 3);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void rolledBackLogOwnsOnlyTheManifestsBeforeTheFork(int continuedCount) {
        LogCatalog continued = addManifests(common.addBranch(2), continuedCount);

        assertThat(continued.isInLineage(common.getSummary())).isTrue();
        assertThat(continued.isInLineage(addManifests(common, 2).getSummary())).isFalse();
        assertThat(continued.isInLineage(addManifests(common.addBranch(3), 1).getSummary()))
                .isFalse();
    }

    @Test
    void fenceIsForeignAfterTheLogHasPassedItsNumber() {
        Manifest fence = common.getManifest().toBuilder()
                .setNumber(4)
                .setSuccessorClusterId("successor")
                .build();

        assertThat(addManifests(common, 5).isInLineage(Manifests.createSummary(fence)))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void onlyBranchesWithManifestsEvictOlderOnes(int manifestCount) {
        LogCatalog catalog = common;
        for (int branch = 0; branch < LogCatalog.MAX_BRANCH_COUNT; branch++) {
            catalog = addManifests(catalog.addBranch(2 + branch), manifestCount);
        }

        assertThat(catalog.isInLineage(common.getSummary())).isEqualTo(manifestCount == 0);
    }

    @Test
    void entryLeavesOutTokensThatItsReaderHas() {
        ByteString tokens = common.getManifest().getTokens();
        byte[] complete = common.encode(new ByteWriter(), ByteString.EMPTY).toByteArray();
        byte[] partial = common.encode(new ByteWriter(), tokens).toByteArray();

        assertThat(partial.length).isLessThanOrEqualTo(complete.length - tokens.size());
        assertThat(LogCatalog.decode(new ByteReader(partial), tokens).getSummary())
                .isEqualTo(common.getSummary());
        assertThat(LogCatalog.decode(new ByteReader(complete), ByteString.EMPTY).getSummary())
                .isEqualTo(common.getSummary());
    }

    private static LogCatalog addManifests(LogCatalog start, int count) {
        ByteString tokens =
                ByteString.copyFrom(TokenTable.EMPTY.encode(new ByteWriter()).toByteArray());
        LogCatalog catalog = start;
        for (int index = 0; index < count; index++) {
            catalog = catalog.addManifest(Manifest.newBuilder().setTokens(tokens));
        }
        return catalog;
    }
}
