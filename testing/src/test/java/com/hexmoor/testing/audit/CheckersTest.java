package com.hexmoor.testing.audit;

import static com.hexmoor.testing.audit.Recording.FIRST_RETRYING_CONNECTION;
import static com.hexmoor.testing.audit.Recording.LIBRARY_CONNECTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.hexmoor.cli.verify.LogRecord;
import com.hexmoor.cli.verify.SerialExecutor;
import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.HistoryMark;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.OperationMapper;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plants one defect at a time in a correct history, and expects exactly the matching promises to be violated. */
class CheckersTest {
    private static final long TIME_MILLIS = 1_800_000_000_000L;
    private static final int PRINCIPAL = 1;

    private final AuditWorkload workload = new AuditWorkload(3, 30, 100_000, 7, false);
    private final Recording recording = new Recording();
    private final SerialExecutor model = new SerialExecutor();
    private final List<LogRecord> log = new ArrayList<>();

    @BeforeEach
    void recordCorrectHistory() {
        workload.forEachOpening(opening -> publishOperation(operation -> {
            operation.type = opening.type;
            operation.ledger = opening.ledger;
            operation.account = opening.account;
            operation.openingBalance = opening.openingBalance;
            operation.overdraftLimit = opening.overdraftLimit;
        }));
        for (int number = 0; number < 3000; number++) {
            acknowledge(submitKey(2 * number), publishKey(2 * number));
            if (number % 10 == 9) {
                // A retry, or another content with the same id.
                acknowledge(submitKey(number), publishKey(number));
                addRead(Request.LATEST, readWitnesses());
            }
        }
    }

    @Test
    void acceptsACorrectHistoryWithRefusedAndUnknownSubmissions() {
        recording.onFailure(submitKey(9000), ResultCode.OVERLOADED, "");
        recording.onFailure(submitKey(9002), ResultCode.TIMEOUT, "");
        submitKey(9004);
        publishKey(9004);
        addLogPage(log.getLast());
        addTotals(BigInteger.ZERO);
        addStatement(_ -> {}, "");
        addStatement(List::removeLast, "cursor");
        addAccountPage(_ -> {});
        addCutoff(TIME_MILLIS, log.size());
        addCutoff(TIME_MILLIS - 1, 0);
        assertViolations();
    }

    @Test
    void findsALostAcknowledgedOperation() {
        log.remove(log.size() - 1);
        assertViolations(Promise.ACKNOWLEDGED, Promise.PREFIX_READS);
    }

    @Test
    void findsAnAcknowledgedPositionThatHoldsAnotherOperation() {
        int lostSubmission = submitKey(9000);
        submitKey(9002);
        acknowledge(lostSubmission, publishKey(9002));
        assertViolations(Promise.ACKNOWLEDGED);
    }

    @Test
    void findsAWrongAcknowledgedOutcome() {
        recording.onOutcome(submitKey(9000), Outcome.EXPIRED, publishKey(9000).position, TIME_MILLIS);
        assertViolations(Promise.ACKNOWLEDGED);
    }

    @Test
    void findsAWrongAcknowledgedTime() {
        int submission = submitKey(9000);
        LogRecord record = publishKey(9000);
        recording.onOutcome(submission, record.outcome, record.position, TIME_MILLIS + 1);
        assertViolations(Promise.ACKNOWLEDGED);
    }

    @Test
    void acceptsADuplicateResultWithoutALogEntry() {
        submitKey(9000);
        LogRecord original = publishKey(9000);
        recording.onOutcome(submitKey(9000), Outcome.markDuplicate(original.outcome), original.position, TIME_MILLIS);
        assertViolations();
    }

    @Test
    void findsADuplicateResultOfTheOnlyAcceptedSubmission() {
        recording.onFailure(submitKey(9000), ResultCode.OVERLOADED, "");
        int submission = submitKey(9000);
        LogRecord original = publishKey(9000);
        recording.onOutcome(submission, Outcome.markDuplicate(original.outcome), original.position, TIME_MILLIS);
        assertViolations(Promise.ACKNOWLEDGED);
    }

    /** Account updates through HTTP have this connection too. */
    @Test
    void findsADuplicateResultOfALibrarySubmissionThatWasNotResent() {
        int submission = recording.addBatch(new int[] {9000}, LIBRARY_CONNECTION);
        LogRecord original = publishKey(9000);
        recording.onOutcome(submission, Outcome.markDuplicate(original.outcome), original.position, TIME_MILLIS);
        assertViolations(Promise.ACKNOWLEDGED);
        recording.addResentDuplicate(original.position);
        assertViolations();
    }

    @Test
    void findsTwoSubmissionsThatAreBothMarkedAsDuplicates() {
        int[] submissions = {submitKey(9000), submitKey(9000)};
        LogRecord original = publishKey(9000);
        for (int submission : submissions) {
            recording.onOutcome(submission, Outcome.markDuplicate(original.outcome), original.position, TIME_MILLIS);
        }
        assertViolations(Promise.ACKNOWLEDGED);
    }

    @Test
    void findsARetryThatIsNotMarkedAsADuplicate() {
        submitKey(9000);
        LogRecord original = publishKey(9000);
        acknowledge(submitKey(9002), publishKey(9002));
        acknowledge(recording.addBatch(new int[] {9000}, LIBRARY_CONNECTION), original);
        assertViolations(Promise.ACKNOWLEDGED);
    }

    @Test
    void findsAlteredContent() {
        submitKey(9000);
        publishKey(9000).operation.expiresAtMicros--;
        assertViolations(Promise.ACKNOWLEDGED);
    }

    @Test
    void findsASequencedRefusal() {
        recording.onFailure(submitKey(9000), ResultCode.SEQUENCER_UNAVAILABLE, "");
        publishKey(9000);
        assertViolations(Promise.REFUSED);
    }

    @Test
    void findsARetryThatIsAppliedTwice() {
        submitKey(0);
        publishKey(0).outcome = Outcome.COMMITTED;
        assertViolations(Promise.AT_MOST_ONCE);
    }

    @Test
    void findsAnOperationBeforeAPositionThatWasAlreadySeen() {
        LogRecord early = publishKey(9000);
        acknowledge(submitKey(9002), publishKey(9002));
        acknowledge(recording.addBatch(new int[] {9000}, LIBRARY_CONNECTION), early);
        assertViolations(Promise.REAL_TIME_ORDER, Promise.ACKNOWLEDGED);
    }

    @Test
    void findsReorderingWithinAConnection() {
        int first = submitKey(9000);
        acknowledge(submitKey(9002), publishKey(9002));
        acknowledge(first, publishKey(9000));
        assertViolations(Promise.CONNECTION_ORDER);
    }

    @Test
    void findsATransferThatOvertakesARetriedUpdate() {
        recordOvertakenUpdate(0);
        assertViolations(Promise.RETRY_ORDER);
    }

    @Test
    void acceptsATransferThatOvertakesAnUpdateOfAnotherLedger() {
        recordOvertakenUpdate(1);
        assertViolations();
    }

    @Test
    void findsATransferThatIsVisibleOnOneLedgerOnly() {
        List<AccountRecord> accounts = new ArrayList<>(readWitnesses().accounts());
        for (int index = 0; index < 2; index++) {
            AccountRecord account = accounts.get(index);
            accounts.set(index, new AccountRecord(account.number(), account.balance() + (index == 0 ? -5 : 5), 0, 0));
        }
        addRead(Request.LATEST, new Reply.Balances(log.size(), accounts));
        assertViolations(Promise.ALL_LEGS_OR_NONE, Promise.PREFIX_READS);
    }

    @Test
    void findsAStaleDefaultRead() {
        Reply.Balances stale = readWitnesses();
        acknowledge(submitKey(9000), publishKey(9000));
        addRead(Request.LATEST, stale);
        assertViolations(Promise.LINEARIZABLE_READS);
    }

    @Test
    void findsAReadBelowItsMinPosition() {
        addRead(log.size() + 1, readWitnesses());
        assertViolations(Promise.MONOTONIC_READS);
    }

    @Test
    void findsAWrongTotal() {
        addTotals(BigInteger.ONE);
        assertViolations(Promise.CONSERVED_TOTALS);
    }

    @Test
    void findsARecordThatChangedAfterItWasRead() {
        submitKey(9000);
        addLogPage(publishKey(9000));
        log.getLast().outcome = Outcome.EXPIRED;
        assertViolations(Promise.STABLE_RECORDS);
    }

    @Test
    void findsAnAcknowledgedIdThatALookupMisses() {
        var lookup = new Request.LookupTransfer(Request.LATEST, 0, 1, 2, "");
        recording.addObservation(
                new Observation(log.size(), lookup, new Reply.Failure(ErrorCode.NOT_FOUND, ""), false));
        assertViolations(Promise.STABLE_RECORDS);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void findsAStatementThatOmitsAnEntry(int index) {
        addStatement(entries -> entries.remove(index), "");
        assertViolations(Promise.STATEMENTS);
    }

    @Test
    void findsAStatementThatRepeatsAnEntry() {
        addStatement(entries -> entries.add(entries.getLast()), "");
        assertViolations(Promise.STATEMENTS);
    }

    @Test
    void findsAWrongBalanceInAStatement() {
        addStatement(entries -> entries.set(2, createEntry(log.getLast(), 0)), "");
        assertViolations(Promise.STATEMENTS);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 5})
    void findsAnAccountPageThatOmitsAnAccount(int index) {
        addAccountPage(accounts -> accounts.remove(index));
        assertViolations(Promise.ACCOUNT_PAGES);
    }

    @Test
    void findsAWrongBalanceInAnAccountPage() {
        addAccountPage(accounts ->
                accounts.set(0, new AccountRecord(accounts.getFirst().number(), -1, 0, 0)));
        assertViolations(Promise.ACCOUNT_PAGES);
    }

    @ParameterizedTest
    @CsvSource({"0, -1", "0, 1", "-1, 0"})
    void findsAWrongCutoff(int timeOffset, int positionOffset) {
        addCutoff(TIME_MILLIS + timeOffset, (long) log.size() + positionOffset);
        assertViolations(Promise.CUTOFFS);
    }

    @Test
    void findsAPermanentErrorForAValidCall() {
        recording.addFailure("ReadStatement", new HexmoorException(ResultCode.INVALID_REQUEST, "invalid cursor"));
        assertViolations(Promise.VALID_RESPONSES);
    }

    @Test
    void findsAPermanentRefusalOfAValidSubmission() {
        recording.onFailure(submitKey(9000), ResultCode.HISTORY_LOST, "");
        assertViolations(Promise.VALID_RESPONSES);
    }

    @ParameterizedTest
    @CsvSource({"5, false, false", "6, true, false", "5, true, true", "6, false, true"})
    void comparesAHistoryMarkWithTheRestoredPosition(long position, boolean isRefused, boolean isViolation) {
        var report = new AuditReport();
        RestoreChecker.checkMarks(
                List.of(new HistoryMark(position, 1)),
                5,
                _ -> isRefused
                        ? CompletableFuture.failedFuture(new HexmoorException(ResultCode.HISTORY_LOST, ""))
                        : CompletableFuture.completedFuture(null),
                report);
        assertThat(report.listViolatedPromises()).isEqualTo(isViolation ? List.of(Promise.HISTORY_MARKS) : List.of());
    }

    @Test
    void findsARecordThatARestoreChanged() {
        var report = new AuditReport();
        var restore = new RestoreChecker();
        log.forEach(restore::acceptOriginal);
        log.forEach(record -> restore.compareRestored(record, report));
        assertThat(report.listViolatedPromises()).isEmpty();

        log.getLast().principal++;
        restore.compareRestored(log.getLast(), report);
        assertThat(report.listViolatedPromises()).containsExactly(Promise.RESTORED_PREFIX);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 0, false", "1, 0, 0, true", "0, -1, 0, true", "0, 1, 0, true", "0, 2, 0, true", "0, 0, 1, true"})
    void comparesARetryAfterARestore(int outcomeError, int positionError, int timeError, boolean isViolation) {
        LogRecord original = publishKey(9000);
        publishKey(9000);
        var retries = new Recording();
        retries.onOutcome(
                retries.addBatch(new int[] {9000}, 0),
                Outcome.markDuplicate(original.outcome) + outcomeError,
                original.position + positionError,
                TIME_MILLIS + timeError);
        var report = new AuditReport();
        var restore = new RestoreChecker();
        restore.expectResults(retries, workload);
        log.forEach(record -> restore.compareResults(record, report));
        restore.finish(report);
        assertThat(report.listViolatedPromises()).isEqualTo(isViolation ? List.of(Promise.ACKNOWLEDGED) : List.of());
    }

    @Test
    void acceptsACorrectHttpLogPage() throws IOException {
        addHttpLogPage("", "");
        assertViolations();
    }

    @ParameterizedTest
    @CsvSource({
        "'\"-5\"', '\"-6\"'",
        "invoice, receipt",
        "account_not_found, account_closed",
        "'\"leg\": 0', '\"leg\": 1'",
        "08:00:00Z, 08:00:01Z",
        "'\"original_position\": \"', '\"original_position\": \"1'"
    })
    void findsAWrongFieldInAnHttpLogPage(String correctText, String wrongText) throws IOException {
        addHttpLogPage(correctText, wrongText);
        assertViolations(Promise.STABLE_RECORDS);
    }

    @ParameterizedTest
    @CsvSource({"'\"next_position\": \"', '\"next_position\": \"1'", "'\"repeated\"', '\"legs\": [], \"repeated\"'"})
    void refusesAnInconsistentHttpLogPage(String correctText, String wrongText) {
        assertThatIllegalArgumentException().isThrownBy(() -> addHttpLogPage(correctText, wrongText));
    }

    /** Records the JSON of a rejected transfer and its duplicate, with correctText replaced by wrongText. */
    private void addHttpLogPage(String correctText, String wrongText) throws IOException {
        var ledgers = new LedgerCodes(List.of("USD", "EUR", "GBP"));
        Transfer transfer =
                Transfer.of(new TransferId(0, 7), "EUR", 777_001, 777_002, 5).withReference("invoice");
        long position =
                publishOperation(operation -> OperationMapper.fillOperation(transfer, ledgers, operation)).position;
        publishOperation(operation -> OperationMapper.fillOperation(transfer, ledgers, operation));
        String content = """
                "type": "transfer", "id": "7", "reference": "invoice", "status": "rejected", "code": "account_not_found",
                "leg": 0, "legs": [{"ledger": "EUR", "account": "777001", "amount": "-5"},
                                   {"ledger": "EUR", "account": "777002", "amount": "5"}]""";
        String page = """
                {"entries": [{"position": "%d", "time": "2027-01-15T08:00:00Z", %s},
                             {"position": "%d", "time": "2027-01-15T08:00:00Z", "type": "duplicate",
                              "original_position": "%d", "repeated": {%s}}],
                 "next_position": "%d"}""".formatted(position, content, position + 1, position, content, position + 2);
        var reply = LogEntryParser.parsePage(
                new ObjectMapper().readTree(page.replace(correctText, wrongText)), position, ledgers);
        recording.addObservation(new Observation(0, new Request.ReadLog(position, 2), reply, false));
    }

    /** Records the statement of a new account with three credits, after plantDefect has changed it. */
    private void addStatement(Consumer<List<Reply.Entry>> plantDefect, String nextCursor) {
        long account = log.size();
        publishOperation(opening -> {
            opening.type = Operation.OPEN_ACCOUNT;
            opening.account = account;
        });
        publishOperation(opening -> {
            opening.type = Operation.OPEN_ACCOUNT;
            opening.account = account + 1;
            opening.openingBalance = 3;
        });
        List<Reply.Entry> entries = new ArrayList<>();
        for (int balance = 1; balance <= 3; balance++) {
            LogRecord record = publishOperation(transfer -> transfer.resetTransfer(0, log.size())
                    .addLeg(0, account + 1, -1)
                    .addLeg(0, account, 1));
            entries.add(createEntry(record, balance));
        }
        plantDefect.accept(entries);
        var request = new Request.ReadStatement(Request.LATEST, 0, account, 0, Long.MAX_VALUE, "", 10);
        recording.addObservation(
                new Observation(0, request, new Reply.Statement(log.size(), entries, nextCursor), false));
    }

    private static Reply.Entry createEntry(LogRecord record, long balanceAfter) {
        long payer = record.operation.legAccounts[0];
        return new Reply.Entry(
                record.position, TIME_MILLIS, 0, record.operation.idLow, Optional.empty(), 1, balanceAfter, payer);
    }

    /** Records the last page of ledger 0, which has its six witness accounts, after plantDefect has changed it. */
    private void addAccountPage(Consumer<List<AccountRecord>> plantDefect) {
        long firstAccount = workload.listWitnessAccounts(0).getFirst().account();
        List<AccountRecord> accounts = new ArrayList<>();
        for (long number = firstAccount; number < firstAccount + 6; number++) {
            var account = Objects.requireNonNull(model.getLedger(0).findAccount(number));
            accounts.add(new AccountRecord(number, account.balance(), 0, account.state()));
        }
        plantDefect.accept(accounts);
        var request = new Request.ListAccounts(log.size(), 0, firstAccount, 10, "");
        recording.addObservation(new Observation(0, request, new Reply.Accounts(log.size(), accounts, -1), false));
    }

    /** Sequences a transfer within transferLedger before its client's earlier update of ledger 0. */
    private void recordOvertakenUpdate(int transferLedger) {
        int updateKey = findUnusedKey(operation -> operation.type == Operation.UPDATE_ACCOUNT && operation.ledger == 0);
        int transferKey = findUnusedKey(operation -> operation.type == Operation.TRANSFER
                && operation.participantCount == 1
                && operation.participants[0] == transferLedger);
        int first = recording.addBatch(new int[] {updateKey, transferKey}, FIRST_RETRYING_CONNECTION);
        acknowledge(first + 1, publishKey(transferKey));
        acknowledge(first, publishKey(updateKey));
    }

    private int findUnusedKey(Predicate<Operation> condition) {
        var operation = new Operation();
        for (int key = 9000; ; key += 2) {
            workload.fillOperation(key, operation);
            if (condition.test(operation)) {
                return key;
            }
        }
    }

    private int submitKey(int key) {
        return recording.addBatch(new int[] {key}, 0);
    }

    private LogRecord publishKey(int key) {
        return publishOperation(operation -> workload.fillOperation(key, operation));
    }

    private LogRecord publishOperation(Consumer<Operation> fill) {
        LogRecord record = new LogRecord();
        fill.accept(record.operation);
        record.position = log.size() + 1L;
        record.timeMillis = TIME_MILLIS;
        record.outcome = model.execute(record.operation, PRINCIPAL, record.position, TIME_MILLIS);
        record.originalPosition = model.getOriginalPosition();
        log.add(record);
        return record;
    }

    private void acknowledge(int submission, LogRecord record) {
        long position = Outcome.isDuplicate(record.outcome) ? record.originalPosition : record.position;
        recording.onOutcome(submission, record.outcome, position, record.timeMillis);
    }

    private Reply.Balances readWitnesses() {
        List<AccountRecord> accounts = new ArrayList<>();
        for (Request.AccountKey key : workload.listWitnessAccounts(0)) {
            var account = Objects.requireNonNull(model.getLedger(key.ledger()).findAccount(key.account()));
            accounts.add(new AccountRecord(key.account(), account.balance(), 0, account.state()));
        }
        return new Reply.Balances(log.size(), accounts);
    }

    private void addRead(long minPosition, Reply.Balances reply) {
        var request = new Request.ReadBalances(minPosition, workload.listWitnessAccounts(0));
        recording.addObservation(new Observation(recording.getSeenPosition(), request, reply, true));
    }

    private void addCutoff(long timeMillis, long position) {
        recording.addObservation(
                new Observation(0, new Request.FindPosition(timeMillis), new Reply.Position(position), false));
    }

    private void addTotals(BigInteger excess) {
        BigInteger issued = model.getLedger(0).getIssued();
        var total = new Reply.LedgerTotal(0, model.getLedger(0).getAccountCount(), issued.add(excess), issued);
        var request = new Request.ReadTotals(Request.LATEST, 0, "");
        recording.addObservation(new Observation(0, request, new Reply.Totals(log.size(), List.of(total)), false));
    }

    private void addLogPage(LogRecord record) {
        ByteWriter payload = new ByteWriter().writeVarint(PRINCIPAL);
        OperationCodec.encode(record.operation, payload);
        var page = new RecordPage.Builder();
        page.addRecord(record.position, TIME_MILLIS, record.outcome, 0, payload.getArray(), 0, payload.getLength());
        var reply = new Reply.Records(record.position, List.of(), page.buildPage());
        recording.addObservation(new Observation(0, new Request.ReadLog(record.position, 1), reply, false));
    }

    private void assertViolations(Promise... expected) {
        AuditReport report = new AuditReport();
        SerialExecutor executor = new SerialExecutor();
        var results = new ResultChecker(recording, workload, executor, report);
        var reads = new ObservationChecker(recording.listObservations(), executor, report);
        for (LogRecord record : log) {
            executor.execute(record.operation, PRINCIPAL, record.position, record.timeMillis);
            results.acceptRecord(record);
            reads.acceptRecord(record);
        }
        results.finish();
        reads.finish();
        recording.reportCalls(report);
        assertThat(report.listViolatedPromises()).as("%s", report).containsExactlyInAnyOrder(expected);
    }
}
