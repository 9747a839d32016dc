package com.hexmoor.server.sequencer.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.rpc.chunks.RecordingLink;
import com.hexmoor.server.schema.CommittedRoots;
import com.hexmoor.server.schema.LedgerRoot;
import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.schema.ObjectRefProto;
import com.hexmoor.server.schema.ReportRoots;
import com.hexmoor.server.schema.RootReportProto;
import com.hexmoor.server.sequencer.state.LogCatalog;
import com.hexmoor.server.simulation.ComponentHarness;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RootCollectorTest {
    private final RootCollector collector = new RootCollector(new ComponentHarness(1, Map.of()).getRuntime());
    private final RecordingLink link = new RecordingLink(0);

    /** The previous leader had announced the second manifest, whose commit this one learns later. */
    @Test
    void proposalIsPassedOnOnlyWithItsParentRoot() {
        LogCatalog first = addManifest(LogCatalog.EMPTY.addBranch(1), "first root");
        LogCatalog second = addManifest(first, "second root");
        RootReportProto proposal = RootReportProto.newBuilder()
                .setParentHash(ByteString.copyFromUtf8("second root"))
                .build();
        collector.announceManifest(first, true);

        collector.onReportRoots(
                link,
                ReportRoots.newBuilder()
                        .addLedgers(ReportRoots.Ledger.newBuilder().addReports(proposal))
                        .build(),
                second.getManifest());
        assertThat(takeCandidates()).isEmpty();

        collector.announceManifest(second, true);
        assertThat(takeCandidates()).containsExactly(proposal);
    }

    private List<RootReportProto> takeCandidates() {
        ByteReader message = link.takeMessage();
        MessageType.read(message);
        return SchemaMessages.parseBody(CommittedRoots.parser(), message)
                .getLedgers(0)
                .getCandidatesList();
    }

    private static LogCatalog addManifest(LogCatalog catalog, String rootHash) {
        return catalog.addManifest(Manifest.newBuilder()
                .setTokens(SchemaMessages.toField(TokenTable.EMPTY.encode(new ByteWriter())))
                .addRoots(LedgerRoot.newBuilder()
                        .setRoot(ObjectRefProto.newBuilder().setHash(ByteString.copyFromUtf8(rootHash)))));
    }
}
