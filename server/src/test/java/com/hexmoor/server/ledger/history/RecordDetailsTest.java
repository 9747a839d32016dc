package com.hexmoor.server.ledger.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.scheduling.rules.AccountTerms;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class RecordDetailsTest {
    /** Archived segments have the first three encodings. */
    @Test
    void blockedStateLeavesTheStoredEncodingsUnchanged() {
        checkEncoding(new RecordDetails(new AccountTerms(5, Operation.STATE_OPEN), 0, 0), "0a0000");
        checkEncoding(
                new RecordDetails(new AccountTerms(Long.MAX_VALUE, Operation.STATE_FROZEN), 0, 0),
                "ffffffffffffffffff010000");
        checkEncoding(new RecordDetails(AccountTerms.DEFAULT, 6, 7), "000607");
        checkEncoding(new RecordDetails(new AccountTerms(0, Operation.STATE_BLOCKED), 0, 0), "000002");
    }

    private static void checkEncoding(RecordDetails details, String expectedHex) {
        var out = new ByteWriter();
        details.encode(out);
        assertThat(details.isEmpty()).isFalse();
        assertThat(HexFormat.of().formatHex(out.toByteArray())).isEqualTo(expectedHex);
        assertThat(RecordDetails.decode(new ByteReader(out.toByteArray()))).isEqualTo(details);
    }
}
