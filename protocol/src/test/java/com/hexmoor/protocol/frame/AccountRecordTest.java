package com.hexmoor.protocol.frame;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.model.AccountState;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class AccountRecordTest {
    private static final AccountRecord PLAIN = new AccountRecord(7, 5, 0, Operation.STATE_OPEN);
    private static final AccountRecord WITH_HOLDS = new AccountRecord(8, 5, 3, Operation.STATE_FROZEN).withHolds(2, 9);
    private static final AccountRecord WIDEST =
            new AccountRecord(-1, Long.MIN_VALUE, -1, AccountRecord.MAX_STATE, -1, -1);

    @Test
    void storedEncodingIsStable() {
        assertThat(encodeToHex(PLAIN::encode)).isEqualTo("070a00");
        assertThat(encodeToHex(WITH_HOLDS::encode)).isEqualTo("080623030209");
        assertThat(encodeToHex(WIDEST::encode)).hasSize(2 * AccountRecord.MAX_ENCODED_BYTES);
        for (AccountRecord account : List.of(PLAIN, WITH_HOLDS, WIDEST, PLAIN.withTerms(1, Operation.STATE_BLOCKED))) {
            assertThat(AccountRecord.decode(parseHex(encodeToHex(account::encode))))
                    .isEqualTo(account);
        }
    }

    @Test
    void replyHasTheReleasedRowsWithTheWholeBalanceBeforeTheHolds() {
        var accounts = List.of(PLAIN, WITH_HOLDS);
        String rowsHex = "02" + "070a0000" + "080a0301";
        assertThat(encodeToHex(new Reply.Balances(1, accounts)::encode)).isEqualTo("0201" + rowsHex + "01010209");
        assertThat(encodeToHex(new Reply.Accounts(1, accounts, -1)::encode))
                .isEqualTo("0501" + rowsHex + "01" + "01010209");
        assertThat(encodeToHex(new Reply.Balances(1, List.of(PLAIN))::encode)).isEqualTo("020101070a0000");
        for (Reply reply : List.of(new Reply.Balances(1, accounts), new Reply.Accounts(1, accounts, 9))) {
            assertThat(Reply.decode(parseHex(encodeToHex(reply::encode)))).isEqualTo(reply);
        }
    }

    @Test
    void unknownValuesAreMalformed() {
        assertThatThrownBy(() -> AccountRecord.decode(parseHex("070a40"))).hasMessageContaining("flags=64");
        assertThatThrownBy(() -> Reply.decode(parseHex("020101070a0010"))).hasMessageContaining("state=16");
        assertThatThrownBy(() -> Reply.decode(parseHex("020101070a0000" + "01010209")))
                .hasMessageContaining("index=1");
        assertThatThrownBy(() -> AccountState.fromNumber(AccountRecord.MAX_STATE))
                .isInstanceOf(MalformedDataException.class);
    }

    private static String encodeToHex(Consumer<ByteWriter> encoder) {
        var out = new ByteWriter();
        encoder.accept(out);
        return HexFormat.of().formatHex(out.toByteArray());
    }

    private static ByteReader parseHex(String hex) {
        return new ByteReader(HexFormat.of().parseHex(hex));
    }
}
