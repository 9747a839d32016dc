package com.hexmoor.server.ledger.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.ledger.engine.state.PlanChecks;
import com.hexmoor.server.scheduling.LegRead;
import com.hexmoor.server.scheduling.PendingSums;
import com.hexmoor.server.scheduling.rules.BalanceCheck;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares the shortcuts for ordinary transfers with the general decoder and rules. */
class OrdinaryTransfersTest {
    private static final int SAMPLE_COUNT = 50_000;
    private static final long TIME_MILLIS = 1000;

    private final Random random = new Random(1);

    @Test
    void decodingEqualsTheGeneralDecoder() {
        int ordinaryCount = 0;
        for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
            Operation transfer = createTransfer();
            int ledger = transfer.legLedgers[random.nextInt(transfer.legCount)];
            ByteWriter payload = new ByteWriter().writeVarint(drawMagnitude());
            OperationCodec.encode(transfer, payload);
            // Without padding, the last varints lie too near the end of the array for a load of eight bytes.
            byte[] bytes = Arrays.copyOf(payload.getArray(), payload.getLength() + random.nextInt(10));
            PlanInput input = new PlanInput().reset(bytes, false, 0);
            input.addOperation(1, TIME_MILLIS, Outcome.UNDECIDED, 0, payload.getLength());
            Plan actual = createPlan(ledger, input);
            if (OrdinaryTransfers.tryDecode(actual, 0)) {
                ordinaryCount++;
                Plan expected = createPlan(ledger, input);
                expected.decoder.decodeOperation(0, "USD");
                assertThat(listFields(actual)).as("sample %d", sample).isEqualTo(listFields(expected));
            }
        }
        assertThat(ordinaryCount).isBetween(SAMPLE_COUNT / 5, SAMPLE_COUNT * 4 / 5);
    }

    @Test
    void legCheckEqualsTheGeneralRule() {
        int passedCount = 0;
        for (int sample = 0; sample < 10 * SAMPLE_COUNT; sample++) {
            long overdraftLimit = drawMagnitude();
            long amount = drawSigned();
            long lowest = random.nextBoolean() ? drawSigned() : -overdraftLimit - amount + random.nextInt(-1, 2);
            long read = LegRead.encodePassingLeg(lowest, overdraftLimit, amount);
            if (PendingSums.isSummable(amount) && BalanceCheck.passesAtLowerBound(lowest, overdraftLimit, amount)) {
                passedCount++;
                BalanceCheck rule = new BalanceCheck().setForLeg(overdraftLimit, Operation.STATE_OPEN, amount, false);
                long highest = lowest + (drawMagnitude() >>> 2);
                assertThat(read).isEqualTo(LegRead.evaluate(lowest, highest, rule.minimum, rule.maximum, rule.code));
            }
        }
        assertThat(passedCount).isGreaterThan(SAMPLE_COUNT);
    }

    private static Plan createPlan(int ledger, PlanInput input) {
        var plan = new Plan();
        plan.reset(ledger, input, 0, 1);
        return plan;
    }

    private static List<Object> listFields(Plan plan) {
        plan.hashIds(new SipHash(1, 2));
        var fields = new ArrayList<Object>(List.of(
                Arrays.toString(plan.idFields),
                plan.idHashes[0],
                plan.routes[0],
                plan.getShape(0),
                plan.getIdRank(0),
                plan.isExpired(0),
                plan.isMultiLedger(0) ? plan.packedParticipants[0] : 0));
        for (int check = 0; check < plan.getCheckLimit(0); check++) {
            fields.addAll(List.of(plan.checks.getKind(check), plan.checks.getRank(check)));
            fields.addAll(List.of(plan.checks.accounts[check], plan.checks.amounts[check]));
            if (plan.checks.getKind(check) == PlanChecks.CONDITION) {
                fields.addAll(List.of(plan.checks.getMinimum(check), plan.checks.getMaximum(check)));
            }
        }
        return fields;
    }

    private Operation createTransfer() {
        Operation transfer = new Operation().resetTransfer(random.nextLong(), random.nextLong());
        int[] ledgers = random.ints(random.nextInt(1, 12), 0, 300).toArray();
        long amount = drawSigned();
        for (int remaining = random.nextBoolean() ? 2 : random.nextInt(2, 12); remaining > 0; remaining--) {
            transfer.addLeg(ledgers[random.nextInt(ledgers.length)], drawMagnitude(), amount);
            amount = random.nextInt(3) > 0 ? -amount : drawSigned();
        }
        for (int remaining = random.nextInt(-8, 5); remaining > 0; remaining--) {
            transfer.addCondition(ledgers[random.nextInt(ledgers.length)], drawMagnitude(), drawSigned(), drawSigned());
        }
        switch (random.nextInt(8)) {
            case 0, 1 -> transfer.expiresAtMicros = 1000 * TIME_MILLIS + random.nextInt(-1, 2);
            case 2 -> transfer.textLength = random.nextInt(20);
            default -> {}
        }
        return transfer;
    }

    /** Returns a non-negative value whose bit length is uniform. */
    private long drawMagnitude() {
        return random.nextLong() >>> random.nextInt(1, Long.SIZE);
    }

    private long drawSigned() {
        return random.nextLong() >> random.nextInt(Long.SIZE);
    }
}
