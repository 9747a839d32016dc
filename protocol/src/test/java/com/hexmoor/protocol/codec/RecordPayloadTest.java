package com.hexmoor.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.frame.RecordPage;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecordPayloadTest {
    private static final String PLAIN_HEX = "03" + "0501" + "01000000000000000200000000000000" + "070809";
    private static final List<long[]> APPROVER_LISTS =
            List.of(new long[0], new long[] {4}, new long[] {5}, new long[] {4, 300, 6, 7});

    @Test
    void approversFollowTheReleasedEncoding() {
        assertThat(HexFormat.of().formatHex(encodePayload(3, createTransfer(5))))
                .isEqualTo(PLAIN_HEX);
        assertThat(HexFormat.of().formatHex(encodePayload(3, createTransfer(5), 4, 300)))
                .isEqualTo(PLAIN_HEX + "0204ac02");
    }

    @Test
    void contentIgnoresEveryPrincipal() {
        Operation longer = createTransfer(5).addCondition(1, 7, 0, 9);
        for (long[] firstApprovers : APPROVER_LISTS) {
            byte[] first = encodePayload(3, createTransfer(5), firstApprovers);
            for (long[] secondApprovers : APPROVER_LISTS) {
                assertThat(hasSameContent(first, encodePayload(300, createTransfer(5), secondApprovers)))
                        .isTrue();
                // The amount is the operation's last byte.
                assertThat(hasSameContent(first, encodePayload(3, createTransfer(6), secondApprovers)))
                        .isFalse();
                assertThat(hasSameContent(first, encodePayload(3, longer, secondApprovers)))
                        .isFalse();
                assertThat(hasSameContent(encodePayload(3, longer, secondApprovers), first))
                        .isFalse();
            }
        }
    }

    @Test
    void pageNamesTheApproversOfEachRecord() {
        var builder = new RecordPage.Builder();
        for (long[] approvers : APPROVER_LISTS) {
            byte[] payload = encodePayload(3, createTransfer(5), approvers);
            builder.addRecord(builder.getRecordCount() + 1, 0, Outcome.COMMITTED, 0, payload, 0, payload.length);
        }
        RecordPage page = builder.buildPage();

        RecordPage.Cursor cursor = page.openCursor();
        for (long[] approvers : APPROVER_LISTS) {
            assertThat(cursor.readNext()).isTrue();
            assertThat(cursor.getPrincipal()).isEqualTo(3);
            assertThat(cursor.decodeApprovers(new Operation())).isEqualTo(approvers);
        }
        assertThat(page.findPrincipals().stream()).containsExactly(3, 4, 5, 6, 7, 300);
    }

    @Test
    void startsWithLedgerAcceptsOnlyParticipants() {
        var random = new Random(1);
        int acceptedCount = 0;
        for (int count = 0; count < 2000; count++) {
            var operation = new Operation().resetTransfer(random.nextLong(), random.nextLong());
            for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
                int ledger = random.nextInt(random.nextBoolean() ? 40 : 400);
                operation.addLeg(ledger, 7, -5).addLeg(ledger, 8, 5);
            }
            operation.collectParticipants();
            byte[] payload = encodePayload(random.nextLong() >>> random.nextInt(1, 64), operation);
            for (int ledger = 0; ledger < 400; ledger++) {
                if (RecordPayload.startsWithLedger(payload, 0, payload.length, ledger)) {
                    assertThat(operation.findParticipant(ledger)).isNotNegative();
                    acceptedCount++;
                }
            }
        }
        assertThat(acceptedCount).isGreaterThan(1500);
    }

    @Test
    void fifthApproverIsRefused() {
        assertThatIllegalArgumentException().isThrownBy(() -> encodePayload(3, createTransfer(5), 1, 2, 3, 4, 5));
        var in = new ByteReader(HexFormat.of().parseHex(PLAIN_HEX + "050102030405"));
        assertThatThrownBy(() -> RecordPayload.decodeApprovers(in, new Operation()))
                .isInstanceOf(MalformedDataException.class);
    }

    private static boolean hasSameContent(byte[] first, byte[] second) {
        return RecordPayload.hasSameContent(new ByteReader(first), new ByteReader(second), new Operation());
    }

    private static Operation createTransfer(long amount) {
        return new Operation().resetTransfer(1, 2).addLeg(1, 7, -amount).addLeg(1, 8, amount);
    }

    private static byte[] encodePayload(long submitter, Operation operation, long... approvers) {
        var out = new ByteWriter();
        RecordPayload.encode(submitter, approvers, operation, out);
        return out.toByteArray();
    }
}
