package com.hexmoor.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

/** Plants defects in a random log, with limits that make every partition spill and take several passes. */
class IdVerifierTest {
    private final List<LogRecord> log = createLog();

    @Test
    void acceptsTheOutcomesOfTheSerialExecutor() {
        assertThat(verifyLog()).isEmpty();
    }

    @Test
    void findsARepeatThatIsPublishedAsAFirstUse() {
        assertDefectsFound(outcome -> !Outcome.isFirstUse(outcome), record -> record.outcome = Outcome.COMMITTED);
    }

    @Test
    void findsAWrongConflict() {
        assertDefectsFound(outcome -> outcome != Outcome.ID_CONFLICT, record -> record.outcome = Outcome.ID_CONFLICT);
    }

    @Test
    void findsAWrongDuplicate() {
        assertDefectsFound(outcome -> !Outcome.isDuplicate(outcome), record -> {
            record.outcome = Outcome.markDuplicate(Outcome.COMMITTED);
            record.originalPosition = record.position - 1;
        });
    }

    @Test
    void findsADuplicateWithAnotherOriginalOrOutcome() {
        assertDefectsFound(Outcome::isDuplicate, record -> record.originalPosition++);
        assertDefectsFound(Outcome::isDuplicate, record -> record.outcome = Outcome.markDuplicate(Outcome.EXPIRED));
    }

    private void assertDefectsFound(IntPredicate isEligible, Consumer<LogRecord> plantDefect) {
        List<LogRecord> records = log.stream()
                .filter(record -> record.position % 7 == 0 && isEligible.test(record.outcome))
                .toList();
        assertThat(records).hasSizeGreaterThan(5);
        for (LogRecord record : records) {
            int outcome = record.outcome;
            long originalPosition = record.originalPosition;
            plantDefect.accept(record);
            assertThat(verifyLog()).anyMatch(mismatch -> mismatch.startsWith("position " + record.position + ":"));
            record.outcome = outcome;
            record.originalPosition = originalPosition;
        }
    }

    private List<String> verifyLog() {
        var mismatches = new Mismatches();
        try (var verifier = new IdVerifier(0, new IdVerifier.Limits(3, 500, 50), mismatches)) {
            log.forEach(verifier::addRecord);
            verifier.verifyIds(new PrintWriter(Writer.nullWriter()));
        }
        return mismatches.getDescriptions();
    }

    private static List<LogRecord> createLog() {
        var random = new SplittableRandom(1);
        var executor = new SerialExecutor();
        var records = new ArrayList<LogRecord>();
        for (int position = 1; position <= 1000; position++) {
            var record = new LogRecord();
            Operation operation = record.operation;
            if (random.nextInt(20) == 0) {
                operation.type = Operation.OPEN_ACCOUNT;
                operation.ledger = random.nextInt(3);
                operation.account = random.nextInt(2);
                operation.openingBalance = random.nextInt(2) * 100L;
            } else {
                operation.resetTransfer(0, random.nextInt(150));
                for (int ledger = random.nextInt(3); ledger < 3; ledger += 1 + random.nextInt(3)) {
                    operation.addLeg(ledger, 0, -1).addLeg(ledger, 1, 1);
                }
            }
            record.position = position;
            record.principal = random.nextInt(2);
            record.outcome = executor.execute(operation, record.principal, position, 0);
            record.originalPosition = executor.getOriginalPosition();
            records.add(record);
        }
        return records;
    }
}
