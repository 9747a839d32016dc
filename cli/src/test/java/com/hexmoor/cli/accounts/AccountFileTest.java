package com.hexmoor.cli.accounts;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.hexmoor.cli.io.TextFiles;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.AccountState;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.OperationMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Reader;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AccountFileTest {
    private static final LedgerCodes LEDGERS = new LedgerCodes(List.of("USD", "EUR"));
    private static final String HEADER = "ledger,account,opening_balance,overdraft_limit,state\n";
    private static final String CLEAN_FILE = HEADER + "USD,1,-250,1000,open\nEUR,9007199254740993,7,0,frozen\n";
    private static final List<LedgerOperation> EXPECTED = List.of(
            new AccountOpening("USD", 1, -250, 1000),
            new AccountOpening("EUR", 9_007_199_254_740_993L, 7, 0, AccountState.FROZEN));

    private final StringWriter warnings = new StringWriter();

    @ParameterizedTest
    @ValueSource(
            strings = {
                CLEAN_FILE,
                "Accounts, March\r\n\r\nLedger;Account;Opening Balance;OVERDRAFT-LIMIT;State;\r\n"
                        + "usd; 1 ;-250;1000;;\r\n;;;;;\r\neur;9007199254740993;+7;0;Frozen;",
                """
                state\tledger\taccount\tbalance\toverdraft_limit
                open\tUSD\t1\t-250\t1000
                frozen\t"EUR"\t"9007199254740993"\t7\t0

                """
            })
    void savedFormsGiveTheSameAccounts(String text) throws IOException {
        assertThat(readOpenings(new StringReader(text))).isEqualTo(EXPECTED);
        assertThat(warnings.toString()).isEmpty();
    }

    @Test
    void byteOrderMarkSelectsTheEncoding(@TempDir Path directory) throws IOException {
        for (Charset charset : List.of(UTF_8, UTF_16)) {
            String text = charset.equals(UTF_8) ? "\uFEFF" + CLEAN_FILE : CLEAN_FILE;
            Path file = Files.writeString(directory.resolve("accounts.csv"), text, charset);
            try (Reader reader = TextFiles.openReader(file)) {
                assertThat(readOpenings(reader)).isEqualTo(EXPECTED);
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
                    USD,2,10.00,0,open               | line 4: opening_balance '10.00' is not an integer
                    USD,2,"1,000",0,open             | line 4: opening_balance '1,000' is not an integer
                    USD,2,1,000,0,open               | line 4: field 6, 'open', has no column
                    USD,2,,0,open                    | line 4: opening_balance '' is not an integer
                    USD,2,5                          | line 4: overdraft_limit '' is not an integer
                    USD,9.0072E+15,5,0,open          | line 4: account '9.0072E+15' is not an integer
                    USD,9223372036854775808,5,0,open | line 4: account '9223372036854775808' is outside
                    USD,2,5,-1,open                  | line 4: overdraft_limit '-1' is negative
                    JPY,2,5,0,open                   | line 4: ledger 'JPY' does not exist
                    USD,2,5,0,dormant                | line 4: state must be open, frozen, blocked or closed
                    USD,2,5,0,closed                 | line 4: state closed needs a zero balance
                    USD,1,5,0,open                   | line 4: account USD:1 has other values on line 2
                    """)
    void wrongRowIsNamed(String row, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> readOpenings(new StringReader(CLEAN_FILE + row)))
                .withMessageStartingWith(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    USD,1,5,0                                              | found no header row
                    ledger,account,opening_balance                         | no column overdraft_limit
                    ledger,account,balance,opening_balance,overdraft_limit | both opening_balance and balance
                    ledger,account,account,balance,overdraft_limit         | repeats the column account
                    """)
    void wrongHeaderIsNamed(String header, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> readOpenings(new StringReader(header)))
                .withMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
                    status       | frozen | line 1: column 5, 'status', may mean the account's state
                    AccountState | open   | line 1: column 5, 'accountstate', may mean the account's state
                    Is Blocked   | yes    | line 1: column 5, 'is_blocked', may mean the account's state
                    credit limit | 500    | line 1: column 5, 'credit_limit', may mean the account's overdraft_limit
                    zustand      | Frozen | line 2: column 5, 'zustand', may mean the account's state
                    """)
    void columnThatMayMeanStateOrLimitIsAmbiguous(String name, String value, String expectedMessage) {
        String text = "ledger,account,balance,overdraft_limit," + name + "\nUSD,1,5,0," + value;
        assertThatIllegalArgumentException()
                .isThrownBy(() -> readOpenings(new StringReader(text)))
                .withMessageStartingWith(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
                    USD,1,900,0,payroll/USD,2,250,000,500, | line 3: '250,000' may be one number or two
                    USD,1,900,0,payroll/USD,2,250,500,500, | line 3: the row has 6 fields and line 1 has 5
                    USD,1,900,0,payroll/USD,2,250,1,500,   | line 3: the row has 6 fields and line 1 has 5
                    USD,1,250,500,0/USD,2,900,0            | line 3: the row has 4 fields and the header has 5
                    USD,1,900,0/USD,2,250,50,0             | line 2: the row has 4 fields and the header has 5
                    USD,1,250,000,0                        | line 2: '250,000' may be one number or two
                    USD,13,1,050,0                         | line 2: '1,050' may be one number or two
                    USD,1,5,0,a/USD,2,5,0,"b/USD,3,5,0,c   | line 3
                    USD,1,5,0,a/USD,2,5,0,"b               | line 3
                    USD,1,5,0,"/USD,2,5,0,"/USD,3,5,0,c    | line 2: the quote in field 5 encloses later lines
                    USD,1,5,0,"a/USD,2,5,0,"b"/USD,3,5,0,c | line 2
                    """)
    void ignoredColumnHidesNoAmountAndNoRow(String rows, String expectedMessage) {
        String text = "ledger,account,balance,overdraft_limit,notes\n" + rows.replace('/', '\n');
        assertThatIllegalArgumentException()
                .isThrownBy(() -> readOpenings(new StringReader(text)))
                .withMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    balance,overdraft_limit       | USD,1002,250,000,
                    balance,overdraft_limit       | USD,1002,250,000
                    balance,overdraft_limit       | USD,1002,2500,50,
                    balance,overdraft_limit       | USD,1002,2500,5,
                    balance,overdraft_limit       | USD,1002,2500,1250,
                    balance,overdraft_limit,state | USD,1002,1250,000,,
                    balance,overdraft_limit,state | USD,1002,1,500,,
                    overdraft_limit,balance,notes | USD,1002,0,250,500-,
                    overdraft_limit,balance,notes | USD,1002,0,250,000 USD
                    """)
    void emptyLastFieldHidesNoSplitAmount(String columns, String row) {
        String text = "ledger,account," + columns + "\n" + row + "\n";
        assertThatIllegalArgumentException()
                .isThrownBy(() -> readOpenings(new StringReader(text)))
                .withMessageStartingWith("line 2: ")
                .withMessageContaining("write amounts without separators");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            balance,overdraft_limit,      | USD,1,100,0   | USD,2,1,500,
            balance,overdraft_limit,state | USD,1,100,0   | USD,2,1,500,
            balance,overdraft_limit,state | USD,2,1,500,  | USD,1,100,0
            fee,balance,overdraft_limit   | USD,1001,,5,0 | USD,1012,1,500,0,
            """)
    void surplusEmptyFieldHidesNoSplitNumber(String columns, String firstRow, String secondRow) {
        String text = String.join("\n", "ledger,account," + columns, firstRow, secondRow, "");

        assertThatIllegalArgumentException()
                .isThrownBy(() -> readOpenings(new StringReader(text)))
                .withMessageContaining("a value may be split");
    }

    @Test
    void stateMayBeOmittedFromSomeRows() throws IOException {
        assertThat(readOpenings(new StringReader(HEADER + "USD,1001,100,50\nUSD,1002,50,25,frozen\n")))
                .hasSize(2);
    }

    @Test
    void stateMayBeOmittedUnlessTheFileEndsThere() throws IOException {
        assertThat(readOpenings(new StringReader(HEADER + "USD,1,100,50\n")))
                .containsExactly(new AccountOpening("USD", 1, 100, 50));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> readOpenings(new StringReader(HEADER + "USD,1,100,50")))
                .withMessageStartingWith("line 2: the last row has no state");
    }

    @Test
    void stateMayBeEmptyUnlessTheFileEndsThere() throws IOException {
        assertThat(readOpenings(new StringReader(HEADER + "USD,1,100,50,\n")))
                .containsExactly(new AccountOpening("USD", 1, 100, 50));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> readOpenings(new StringReader(HEADER + "USD,1,100,50,")))
                .withMessageStartingWith("line 2: the last row has no state");
    }

    @Test
    void malformedAccountAboveTheHeaderIsNotSkippedAsATitle() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> readOpenings(new StringReader("USD,9,\"$1,000.00\",0\n" + CLEAN_FILE)))
                .withMessage("line 1: an account row precedes the header");
    }

    @Test
    void dateInATitleIsNotAnAmount() throws IOException {
        assertThat(readOpenings(new StringReader("Balances,USD,31.12.2026,2\n" + CLEAN_FILE)))
                .isEqualTo(readOpenings(new StringReader(CLEAN_FILE)));
    }

    @Test
    void strayQuotesDoNotGiveAnAccountTheNextRowsBalance() {
        String text = "ledger,account,name,balance,overdraft_limit\nUSD,1,\",5,0\nUSD,2,\",700,0\n";
        assertThatIllegalArgumentException()
                .isThrownBy(() -> readOpenings(new StringReader(text)))
                .withMessageStartingWith("line 2: the quote in field 3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "USD,1,250,500,100\nUSD,2,0007,0,007",
                "USD,1,250,500,\nUSD,2,7,0,payroll,,",
                "USD,1,250,500,\"Flat 2, High Street\n10115\"\nUSD,2,7,0,5\" pipe"
            })
    void unambiguousIgnoredFieldsAreAccepted(String rows) throws IOException {
        assertThat(readOpenings(new StringReader("ledger,account,balance,overdraft_limit,notes\n" + rows)))
                .containsExactly(new AccountOpening("USD", 1, 250, 500), new AccountOpening("USD", 2, 7, 0));
    }

    @Test
    void accountAboveTheHeaderIsNotSkippedAsATitle() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> readOpenings(new StringReader("USD,7,5,0,open\n" + CLEAN_FILE)))
                .withMessage("line 1: an account row precedes the header");
    }

    @Test
    void identicalRowsAreAcceptedAndUnknownColumnsAreReported() throws IOException {
        String text = "ledger,account,balance,overdraft_limit,owner\nUSD,1,5,0,a\nUSD,1,5,0,b\n";
        assertThat(readOpenings(new StringReader(text))).hasSize(2);
        assertThat(warnings.toString()).contains("ignoring the column 'owner'");
    }

    private List<LedgerOperation> readOpenings(Reader source) throws IOException {
        List<LedgerOperation> openings = new ArrayList<>();
        AccountFile.readFile(source, LEDGERS, new PrintWriter(warnings, true))
                .forEachOpening((opening, _) -> openings.add(OperationMapper.createValue(opening, LEDGERS)));
        return openings;
    }
}
