package com.hexmoor.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.OperationMapper;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Plants one defect at a time in a scripted cluster with two replicas. */
class VerificationTest {
    private static final List<LedgerOperation> OPERATIONS = List.of(
            new AccountOpening("USD", 1, 100, 0),
            new AccountOpening("USD", 2, 0, 0),
            new AccountOpening("USD", 3, 0, 0),
            Transfer.of(TransferId.of(1), "USD", 1, 2, 60),
            Transfer.of(TransferId.of(2), "USD", 1, 2, 60));

    private final int[] outcomes = {
        Outcome.COMMITTED,
        Outcome.COMMITTED,
        Outcome.COMMITTED,
        Outcome.COMMITTED,
        Outcome.encodeLegFailure(Outcome.INSUFFICIENT_FUNDS, 0)
    };
    private final long[] positions = {1, 2, 3, 4, 5};
    private final Map<String, List<AccountRecord>> accountsByNode =
            new HashMap<>(Map.of("first", createAccounts(40, 60, 0), "second", createAccounts(40, 60, 0)));
    private long reportedTotal = 100;

    @Test
    void correctClusterVerifies() {
        assertThat(verifyCluster())
                .startsWith("verified: 5 operations, and 3 accounts and all totals on 2 of 2 replicas");
    }

    @Test
    void wrongBalanceOnOneReplicaIsFoundEvenIfTheTotalIsRight() {
        accountsByNode.put("second", createAccounts(41, 59, 0));
        assertThat(verifyCluster())
                .contains("USD on second at position 5 has account 1 balance=41, but serial replay gives 40")
                .doesNotContain("on first", "verified");
    }

    @Test
    void missingAccountIsFound() {
        accountsByNode.put("second", createAccounts(40, 60));
        assertThat(verifyCluster()).contains("has listed accounts=2, but serial replay gives 3");
    }

    @Test
    void wrongTotalIsFound() {
        reportedTotal = 101;
        assertThat(verifyCluster()).contains("has total=101, but serial replay gives 100");
    }

    @Test
    void wrongOutcomeIsFound() {
        outcomes[4] = Outcome.COMMITTED;
        assertThat(verifyCluster())
                .contains(
                        "position 5: the published outcome is committed, but serial replay gives insufficient_funds on leg 0")
                .doesNotContain("verified");
    }

    @Test
    void wrongFailingLegIsFound() {
        outcomes[4] = Outcome.encodeLegFailure(Outcome.INSUFFICIENT_FUNDS, 1);
        assertThat(verifyCluster()).contains("MISMATCH: position 5");
    }

    @Test
    void gapInThePositionsIsFound() {
        positions[3] = 5;
        assertThatIllegalStateException()
                .isThrownBy(this::verifyCluster)
                .withMessageContaining("position 5 after position 3");
    }

    @Test
    void unreachableReplicaIsNamed() {
        accountsByNode.remove("second");
        assertThat(verifyCluster())
                .contains("NOT CHECKED: USD on second did not answer", "on 1 of 2 replicas", "; 1 NOT CHECKED");
    }

    @Test
    void ledgerWithNoReachableReplicaFails() {
        accountsByNode.clear();
        assertThat(verifyCluster()).contains("MISMATCH: no replica of USD answered");
    }

    private String verifyCluster() {
        StringWriter report = new StringWriter();
        try (HexmoorClient client = ScriptedGateway.connectClient(this::answerRequest)) {
            Verification.verifyCluster(client, new PrintWriter(Writer.nullWriter()))
                    .printReport(new PrintWriter(report));
        }
        return report.toString();
    }

    private Reply answerRequest(Request request) {
        Reply unavailable = new Reply.Failure(ErrorCode.LEDGER_UNAVAILABLE, "the node is down");
        return switch (request) {
            case Request.ReadLog read -> readLog((int) read.fromPosition());
            case Request.ListNodes _ -> new Reply.Nodes(List.of(createNode("first"), createNode("second")));
            case Request.ListAccounts list -> {
                List<AccountRecord> accounts = accountsByNode.get(list.nodeId());
                yield accounts == null ? unavailable : new Reply.Accounts(list.position(), accounts, -1);
            }
            case Request.ReadTotals read ->
                accountsByNode.containsKey(read.nodeId())
                        ? new Reply.Totals(
                                read.position(),
                                List.of(new Reply.LedgerTotal(
                                        0, 3, BigInteger.valueOf(reportedTotal), BigInteger.valueOf(100))))
                        : unavailable;
            default -> new Reply.Position(OPERATIONS.size());
        };
    }

    /** Returns short pages, as a real gateway may. */
    private Reply readLog(int firstPosition) {
        RecordPage.Builder page = new RecordPage.Builder();
        Operation operation = new Operation();
        for (int index = firstPosition - 1; index < Math.min(OPERATIONS.size(), firstPosition + 1); index++) {
            OperationMapper.fillOperation(OPERATIONS.get(index), new LedgerCodes(List.of("USD")), operation);
            ByteWriter payload = new ByteWriter().writeVarint(1);
            OperationCodec.encode(operation, payload);
            page.addRecord(positions[index], 1000, outcomes[index], 0, payload.getArray(), 0, payload.getLength());
        }
        return new Reply.Records(OPERATIONS.size(), List.of("system", "admin"), page.buildPage());
    }

    private static Reply.NodeInfo createNode(String id) {
        return new Reply.NodeInfo(id, "ledger", 0, "localhost", 0, List.of(0));
    }

    private static List<AccountRecord> createAccounts(long... balances) {
        return IntStream.range(0, balances.length)
                .mapToObj(index -> new AccountRecord(index + 1, balances[index], 0, Operation.STATE_OPEN))
                .toList();
    }
}
