package com.hexmoor.cli.command;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.hexmoor.cli.verify.ScriptedGateway;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An export from a gateway whose log no longer has the positions that it has reported. */
class LogCommandTest {
    @Test
    void emptyPageBeforeTheLastPositionFailsTheExport() {
        assertThatIllegalStateException()
                .isThrownBy(() -> exportLog(5, 5))
                .withMessageContainingAll("before position 5", "through position 5");
    }

    @Test
    void emptyRangeIsExported() {
        assertThatCode(() -> exportLog(6, 5)).doesNotThrowAnyException();
        assertThatCode(() -> exportLog(0, 0)).doesNotThrowAnyException();
    }

    private static void exportLog(long firstPosition, long reportedPosition) throws IOException, InterruptedException {
        LogCommand.Export export = new LogCommand.Export();
        export.firstPosition = firstPosition;
        try (HexmoorClient client = ScriptedGateway.connectClient(request -> request instanceof Request.ReadLog
                ? new Reply.Records(0, List.of(), new RecordPage.Builder().buildPage())
                : new Reply.Position(reportedPosition))) {
            export.runCommand(client);
        }
    }
}
