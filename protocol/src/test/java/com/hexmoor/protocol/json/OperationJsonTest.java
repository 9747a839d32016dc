package com.hexmoor.protocol.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.model.Condition;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The JSON in these tests uses single quotes, which {@link #parseTransfers} converts. */
class OperationJsonTest {
    private static final String VALID =
            "{'id':1,'legs':[{'ledger':'USD','account':1,'amount':-5},{'ledger':'USD','account':2,'amount':5}]}";
    private static final Transfer EXPECTED = Transfer.of(TransferId.of(1), "USD", 1, 2, 5);

    @Test
    void acceptsStringsLowerCaseNullsAndByteOrderMark() {
        List<ParsedOperation> parsed = parseTransfers("""
                \uFEFF{'transfers': [{'reference': null, 'id': '1', 'expires_at': '2030-01-01t02:00:00.5+02:00',
                  'legs': [{'amount': '-5', 'ledger': 'usd', 'account': '1'}, {'ledger': 'Usd', 'account': 2, 'amount': 5}],
                  'conditions': [{'ledger': 'EUR', 'account': 9223372036854775807, 'min_balance': 3}]}]}\r
                """);

        Transfer expected = EXPECTED.withExpiry(Instant.parse("2030-01-01T00:00:00.500Z"))
                .withConditions(Condition.requireMinBalance("EUR", Long.MAX_VALUE, 3));
        assertThat(parsed).containsExactly(new ParsedOperation.Valid(expected, -1));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'legs':[{'ledger':'USD','account':1,'amount':1.0}],'id':7}           | 7 | legs[0].amount: expected an integer
            {'legs':[{'ledger':'USD','account':1,'amount':1e3}],'id':7}           | 7 | legs[0].amount: expected an integer
            {'legs':[{'ledger':'USD','account':1,'amount':'1,000'}],'id':7}       | 7 | legs[0].amount: expected an integer
            {'legs':[{'ledger':'USD','account':1,'amount':[[1]]},{}],'id':7}      | 7 | legs[0].amount: expected an integer
            {'id':7,'legs':[{'ledger':'USD','account':9223372036854775808}]}      | 7 | legs[0].account: '9223372036854775808' is outside
            {'id':7,'legs':[{'ledger':'USD','account':-1,'amount':1}]}            | 7 | legs[0].account: -1 is negative
            {'id':7,'legs':[{'ledger':'USD','account':1}]}                        | 7 | legs[0]: missing field 'amount'
            {'id':7,'legs':[{'ledger':'USD','account':1,'amount':1,'amount':2}]}  | 7 | legs[0]: repeated field 'amount'
            {'memo':{'a':[1]},'id':7,'legs':[]}                                   | 7 | unknown field 'memo'
            {'id':7,'legs':[],'at_us':1}                                          | 7 | unknown field 'at_us'
            {'id':7,'legs':{}}                                                    | 7 | legs: expected an array
            {'id':7,'legs':[[]]}                                                  | 7 | legs[0]: expected an object
            {'id':7,'legs':[],'expires_at':'2030-01-01'}                          | 7 | expires_at: expected an RFC 3339 time
            {'id':7,'legs':[],'reference':5}                                      | 7 | reference: expected a string
            {'id':-7,'legs':[]}                                                   |   | id: expected a UUID
            {'id':null,'legs':[]}                                                 |   | missing field 'id'
            [{'id':7}]                                                            |   | expected an object
            null                                                                  |   | expected an object
            """)
    void refusesOnlyMalformedTransferAndNamesField(String transfer, Long expectedId, String expectedMessage) {
        List<ParsedOperation> parsed = parseTransfers("{'transfers':[" + transfer + "," + VALID + "]}");

        assertThat(parsed).hasSize(2).endsWith(new ParsedOperation.Valid(EXPECTED, -1));
        Result refusal = ((ParsedOperation.Refused) parsed.get(0)).result();
        assertThat(refusal.code()).isEqualTo(ResultCode.INVALID_TRANSFER);
        assertThat(refusal.id()).isEqualTo(expectedId == null ? null : TransferId.of(expectedId));
        assertThat(refusal.message()).startsWith(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ``                                                     | the input is empty
            {}                                                     | missing field 'transfers'
            []                                                     | expected an object
            {'transfers':[],'transfers':[]}                        | repeated field 'transfers'
            {'transfers':[]} {}                                    | unexpected content
            {'transfers':[{'id':1                                  | unexpected end of input
            {'transfers':[{'id':1,}]}                              | malformed JSON at line 1, column 23
            {'transfers':[[[[[[[[[[[[[[[[[[[]]]]]]]]]]]]]]]]]]]}   | nesting depth (17) exceeds the maximum allowed (16)
            """)
    void refusesMalformedDocument(String body, String expectedMessage) {
        assertThatThrownBy(() -> parseTransfers(body))
                .isInstanceOf(HexmoorException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void limitsTransferCount() {
        String transfers = String.join(",", Collections.nCopies(10_000, VALID));

        assertThat(parseTransfers("{'transfers':[" + transfers + "]}")).hasSize(10_000);
        assertThatThrownBy(() -> parseTransfers("{'transfers':[" + transfers + "," + VALID + "]}"))
                .hasMessage("transfers: has more than 10000 elements");
    }

    private static List<ParsedOperation> parseTransfers(String body) {
        return OperationJson.parseTransfers(body.replace('\'', '"').getBytes(UTF_8), bytes -> {});
    }
}
