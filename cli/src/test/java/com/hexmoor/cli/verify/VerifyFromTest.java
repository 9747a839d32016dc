package com.hexmoor.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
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
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Plants defects in a scripted cluster with a checkpoint at position 3, after one payment from account 1 to account 2. */
class VerifyFromTest implements CheckpointSource {
    private static final int CHECKPOINT_POSITION = 3;
    private static final int DUPLICATE = Outcome.markDuplicate(Outcome.COMMITTED);

    private record Entry(LedgerOperation operation, int outcome, long originalPosition) {}

    private final List<Entry> log = new ArrayList<>(List.of(
            new Entry(new AccountOpening("USD", 1, 100, 0), Outcome.COMMITTED, 0),
            new Entry(new AccountOpening("USD", 2, 0, 0), Outcome.COMMITTED, 0),
            new Entry(createPayment(1, 10), Outcome.COMMITTED, 0),
            new Entry(createPayment(2, 20), Outcome.COMMITTED, 0)));
    private long checkpointedPayment = 10;
    private long lowestReadPosition = Long.MAX_VALUE;

    @Test
    void replaysOnlyWhatFollowsTheCheckpoint() {
        assertThat(verifyFrom(4))
                .startsWith("TRUSTED: the archived accounts at position 3")
                .contains("verified: 1 operations, and 2 accounts");
        assertThat(lowestReadPosition).isEqualTo(4);
    }

    @Test
    void startsEmptyBeforeTheFirstCheckpoint() {
        assertThat(verifyFrom(2)).startsWith("verified: 4 operations");
    }

    @Test
    void refusesAFuturePosition() {
        assertThatIllegalArgumentException().isThrownBy(() -> verifyFrom(5)).withMessageContaining("last position");
    }

    @Test
    void wrongCheckpointIsFound() {
        checkpointedPayment = 11;
        assertThat(verifyFrom(4)).contains("has account 2 balance=30, but serial replay gives 31");
    }

    @Test
    void repeatsOfEarlierOperationsAreComparedWithTheirOriginals() {
        log.add(new Entry(createPayment(1, 10), DUPLICATE, 3));
        log.add(new Entry(log.getFirst().operation, DUPLICATE, 1));
        log.add(new Entry(new AccountOpening("USD", 1, 5, 0), Outcome.ACCOUNT_EXISTS, 0));
        assertThat(verifyFrom(4)).contains("verified: 4 operations");

        log.add(new Entry(createPayment(7, 10), DUPLICATE, 3));
        log.add(new Entry(createPayment(1, 10), Outcome.markDuplicate(Outcome.EXPIRED), 3));
        log.add(new Entry(log.getFirst().operation, Outcome.COMMITTED, 0));
        assertThat(verifyFrom(4)).contains("MISMATCH: position 8", "MISMATCH: position 9", "MISMATCH: position 10");
    }

    @Test
    void conflictsAreTrustedOnlyWithoutAKnownUseOfTheId() {
        log.add(new Entry(createPayment(1, 11), Outcome.ID_CONFLICT, 0));
        log.add(new Entry(createPayment(2, 21), Outcome.ID_CONFLICT, 0));
        assertThat(verifyFrom(4)).contains("TRUSTED: 1 id_conflict", "verified");

        log.add(new Entry(createPayment(2, 20), Outcome.ID_CONFLICT, 0));
        assertThat(verifyFrom(4)).contains("MISMATCH: position 7");
    }

    @Test
    void replayFromTheStartTrustsNothing() {
        for (int count = 0; count < 8; count++) {
            log.add(new Entry(createPayment(2, 20), DUPLICATE, 4));
        }
        assertThat(verifyFrom(0)).startsWith("verified: 12 operations");
    }

    @Test
    void secondPaymentWithOneIdIsFound() {
        log.add(new Entry(createPayment(2, 20), Outcome.COMMITTED, 0));
        assertThat(verifyFrom(0)).contains("MISMATCH: position 5", "duplicate of position 4");
    }

    @Override
    public long findAtOrBefore(String ledgerCode, long position) {
        return position < CHECKPOINT_POSITION ? 0 : CHECKPOINT_POSITION;
    }

    @Override
    public BigInteger readAccounts(String ledgerCode, long position, AccountConsumer consumer) {
        assertThat(position).isEqualTo(CHECKPOINT_POSITION);
        consumer.addAccount(new AccountRecord(1, 100 - checkpointedPayment, 0, Operation.STATE_OPEN));
        consumer.addAccount(new AccountRecord(2, checkpointedPayment, 0, Operation.STATE_OPEN));
        return BigInteger.valueOf(100);
    }

    private static Transfer createPayment(long id, long amount) {
        return Transfer.of(TransferId.of(id), "USD", 1, 2, amount);
    }

    private String verifyFrom(long position) {
        var report = new StringWriter();
        try (HexmoorClient client = ScriptedGateway.connectClient(this::answerRequest)) {
            Verification.verifyFrom(client, this, position, new PrintWriter(Writer.nullWriter()))
                    .printReport(new PrintWriter(report));
        }
        return report.toString();
    }

    private Reply answerRequest(Request request) {
        BigInteger issued = BigInteger.valueOf(100);
        return switch (request) {
            case Request.ReadLog read -> readLog((int) read.fromPosition());
            case Request.ListNodes _ ->
                new Reply.Nodes(List.of(new Reply.NodeInfo("first", "ledger", 0, "localhost", 0, List.of(0))));
            case Request.ListAccounts list ->
                new Reply.Accounts(
                        list.position(),
                        List.of(
                                new AccountRecord(1, 70, 0, Operation.STATE_OPEN),
                                new AccountRecord(2, 30, 0, Operation.STATE_OPEN)),
                        -1);
            case Request.ReadTotals read ->
                new Reply.Totals(read.position(), List.of(new Reply.LedgerTotal(0, 2, issued, issued)));
            default -> new Reply.Position(log.size());
        };
    }

    private Reply readLog(int position) {
        lowestReadPosition = Math.min(lowestReadPosition, position);
        Entry entry = log.get(position - 1);
        var operation = new Operation();
        OperationMapper.fillOperation(entry.operation, new LedgerCodes(List.of("USD")), operation);
        ByteWriter payload = new ByteWriter().writeVarint(1);
        OperationCodec.encode(operation, payload);
        var page = new RecordPage.Builder();
        page.addRecord(
                position, 1000, entry.outcome, entry.originalPosition, payload.getArray(), 0, payload.getLength());
        return new Reply.Records(log.size(), List.of("system", "admin"), page.buildPage());
    }
}
