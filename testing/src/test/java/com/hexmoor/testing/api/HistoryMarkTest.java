package com.hexmoor.testing.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.frame.HistoryMark;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.ResultCode;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class HistoryMarkTest {
    private final long payer = SharedCluster.openAccount("USD", 100);
    private final long payee = SharedCluster.openAccount("USD", 0);

    @Test
    void httpTransferRunsOnlyWithAMarkThatTheClusterHas() {
        HttpCaller.Response first = postTransfer(0, "");
        HistoryMark mark = HistoryMark.parse(first.historyMark());
        assertThat(mark.position())
                .isGreaterThanOrEqualTo(
                        first.parseJson().at("/results/0/position").asLong());
        assertThat(postTransfer(1, mark.toString()).status()).isEqualTo(200);

        for (HistoryMark lost : List.of(
                new HistoryMark(mark.position(), ~mark.branchId()), new HistoryMark(1L << 50, mark.branchId()))) {
            HttpCaller.Response refused = postTransfer(1, lost.toString());
            assertThat(refused.status())
                    .as("mark=%s after %s: %s", lost, first, refused)
                    .isEqualTo(409);
            assertThat(refused.parseJson().get("code").asText()).isEqualTo("history_lost");
            assertThat(refused.historyMark()).isEmpty();
        }
        assertThat(postTransfer(1, "12-3").parseJson().get("detail").asText()).startsWith("Hexmoor-History: ");
        assertThat(postTransfer(1, "").status()).isEqualTo(200);
        assertThat(SharedCluster.readBalance("USD", payee)).isEqualTo(3);
    }

    @Test
    void javaClientChecksAStoredMark() {
        HexmoorClient client = SharedCluster.getClient();
        long seenPosition = client.getHighestPosition();
        HistoryMark mark = HistoryMark.parse(client.getHistoryMark().toString());
        assertThat(mark.position()).isGreaterThanOrEqualTo(seenPosition);
        client.checkHistory(mark).join();

        assertThatThrownBy(client.checkHistory(new HistoryMark(mark.position(), ~mark.branchId()))::join)
                .cause()
                .isInstanceOfSatisfying(
                        HexmoorException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ResultCode.HISTORY_LOST));
    }

    private HttpCaller.Response postTransfer(int gatewayIndex, String mark) {
        String body = "{'transfers':[" + CheckedApi.formatTransfer(UUID.randomUUID(), payer, payee, 1) + "]}";
        try (var caller = new HttpCaller(SharedCluster.getConfig(), gatewayIndex)) {
            return caller.send(
                    SharedCluster.getConfig().token(),
                    "POST",
                    "/v1/transfers",
                    body.replace('\'', '"'),
                    Map.of("Hexmoor-History", mark));
        }
    }
}
