package com.hexmoor.cli.accounts;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Texts;
import com.hexmoor.protocol.model.AccountState;
import com.hexmoor.protocol.model.LedgerCodes;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.io.IOUtils;

/** Parses account openings from CSV. A wrong row throws IllegalArgumentException that names its line and field. */
final class AccountCsvReader {
    private static final String SEPARATORS = ",;\t|";
    private static final int HEADER_SEARCH_CHARACTERS = 1 << 16;
    private static final int MAX_ROW_CHARACTERS = 1 << 20;
    private static final String EXPECTED_HEADER = "ledger,account,opening_balance,overdraft_limit";

    private static final Pattern DOTTED_DATE = Pattern.compile("[0-9]{1,4}\\.[0-9]{1,2}\\.[0-9]{1,4}");
    private static final Pattern LIMIT_NAME = Pattern.compile("limit(?!ed)|overdraft|credit_?line");
    private static final Pattern STATE_NAME = Pattern.compile(
            "status|(?<!e)state(?!ment)|frozen|freeze|closed|locked|suspend|active|disabled|enabled|dormant");
    private static final List<AccountState> RESTRICTED_STATES =
            List.of(AccountState.FROZEN, AccountState.BLOCKED, AccountState.CLOSED);

    private final LedgerCodes ledgers;
    private final List<String> columnNames;
    private final int ledgerColumn;
    private final int accountColumn;
    private final int balanceColumn;
    private final int limitColumn;
    private final int stateColumn;
    private final int[] ignoredColumns;
    private final ShiftDetector shiftDetector;

    private AccountCsvReader(CsvRecord header, char separator, LedgerCodes ledgers) {
        this.ledgers = ledgers;
        columnNames = normalizeNames(header);
        boolean isExport = columnNames.contains("balance");
        if (isExport && columnNames.contains("opening_balance")) {
            throw createError(header, "the header has both opening_balance and balance; remove one");
        }
        ledgerColumn = getColumn(header, "ledger");
        accountColumn = getColumn(header, "account");
        balanceColumn = getColumn(header, isExport ? "balance" : "opening_balance");
        limitColumn = getColumn(header, "overdraft_limit");
        stateColumn = columnNames.contains("state") ? getColumn(header, "state") : -1;
        ignoredColumns = findIgnoredColumns(header);
        shiftDetector = new ShiftDetector(header, separator, accountColumn, balanceColumn, limitColumn);
    }

    /** Passes each row, in one reused Operation, and its line number to onOpening. */
    static void readOpenings(
            Reader source, LedgerCodes ledgers, ObjLongConsumer<Operation> onOpening, Consumer<String> onWarning)
            throws IOException {
        var characters = new LastCharacterReader(source);
        BufferedReader text = new BufferedReader(characters);
        char separator = findSeparator(text);
        try (CsvReader<CsvRecord> csv =
                createBuilder(separator).allowUnclosedQuote(false).ofCsvRecord(text)) {
            Iterator<CsvRecord> rows = csv.iterator();
            AccountCsvReader reader = new AccountCsvReader(skipToHeader(rows, separator, ledgers), separator, ledgers);
            reader.reportIgnoredColumns(onWarning);
            Operation opening = new Operation();
            CsvRecord row = null;
            while (rows.hasNext()) {
                row = rows.next();
                if (!isBlank(row)) {
                    checkLineBreaks(row, separator, ledgers);
                    reader.parseRow(row, opening);
                    onOpening.accept(opening, row.getStartingLineNumber());
                }
            }
            if (row != null
                    && !isBlank(row)
                    && !characters.endsWithLineEnding()
                    && reader.stateColumn >= 0
                    && row.getFieldCount() <= reader.stateColumn + 1
                    && getField(row, reader.stateColumn).isEmpty()) {
                throw createError(row, "the last row has no state and no line ending, so the file may be truncated");
            }
        } catch (CsvParseException e) {
            String cause = e.getCause() == null ? "" : ": " + e.getCause().getMessage();
            throw new IllegalArgumentException("malformed CSV: " + e.getMessage() + cause, e);
        }
    }

    private static CsvReader.CsvReaderBuilder createBuilder(char separator) {
        return CsvReader.builder()
                .fieldSeparator(separator)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .trimWhitespacesAroundQuotes(true)
                .maxBufferSize(MAX_ROW_CHARACTERS);
    }

    /** Returns the separator with which some row near the start of text is a header. */
    private static char findSeparator(BufferedReader text) throws IOException {
        char[] prefix = new char[HEADER_SEARCH_CHARACTERS];
        text.mark(prefix.length + 1);
        String prefixText = new String(prefix, 0, IOUtils.read(text, prefix));
        text.reset();
        for (String line : prefixText.lines().toList()) {
            for (int index = 0; index < SEPARATORS.length(); index++) {
                char separator = SEPARATORS.charAt(index);
                if (containsHeader(line, separator)) {
                    return separator;
                }
            }
        }
        throw createMissingHeaderError();
    }

    private static boolean containsHeader(String line, char separator) throws IOException {
        try (CsvReader<CsvRecord> csv = createBuilder(separator).ofCsvRecord(line)) {
            return csv.stream().anyMatch(AccountCsvReader::isHeader);
        } catch (CsvParseException _) {
            return false;
        }
    }

    /** Skips title rows. A row of numbers above the header is an error, because skipping it could lose an account. */
    private static CsvRecord skipToHeader(Iterator<CsvRecord> rows, char separator, LedgerCodes ledgers) {
        while (rows.hasNext()) {
            CsvRecord row = rows.next();
            checkLineBreaks(row, separator, ledgers);
            if (isHeader(row)) {
                return row;
            }
            if (mayContainAccount(row.getFields(), ledgers)) {
                throw createError(row, "an account row precedes the header");
            }
        }
        throw createMissingHeaderError();
    }

    /** Two stray quotes are valid CSV, and make the rows between them one field. */
    private static void checkLineBreaks(CsvRecord row, char separator, LedgerCodes ledgers) {
        for (int column = 0; column < row.getFieldCount(); column++) {
            String field = row.getField(column);
            if ((field.indexOf('\n') >= 0 || field.indexOf('\r') >= 0)
                    && mayContainAccount(List.of(field.split("[\r\n\"" + separator + "]")), ledgers)) {
                throw createError(
                        row,
                        "the quote in field " + (column + 1)
                                + " encloses later lines that may be account rows; close it on its line, or remove it");
            }
        }
    }

    /** Returns whether fields has three of an account's four values: a ledger code and three numbers. */
    private static boolean mayContainAccount(List<String> fields, LedgerCodes ledgers) {
        List<String> values = fields.stream().map(AccountCsvReader::stripField).toList();
        int ledgerCount = values.stream().anyMatch(value -> ledgers.findIndex(value) >= 0) ? 1 : 0;
        return ledgerCount
                        + values.stream()
                                .filter(ShiftDetector.NUMBER.asMatchPredicate())
                                .filter(DOTTED_DATE.asMatchPredicate().negate())
                                .count()
                >= 3;
    }

    private static boolean isHeader(CsvRecord row) {
        return normalizeNames(row).containsAll(List.of("ledger", "account"));
    }

    private static List<String> normalizeNames(CsvRecord row) {
        return row.getFields().stream()
                .map(name -> stripField(name).toLowerCase(Locale.ROOT).replaceAll("[\\s-]+", "_"))
                .toList();
    }

    private static boolean isBlank(CsvRecord row) {
        for (int column = 0; column < row.getFieldCount(); column++) {
            if (!getField(row, column).isEmpty()) {
                return false;
            }
        }
        return true;
    }

    private int getColumn(CsvRecord header, String name) {
        int column = columnNames.indexOf(name);
        if (column < 0) {
            throw createError(header, "the header has no column " + name + "; expected " + EXPECTED_HEADER);
        }
        if (column != columnNames.lastIndexOf(name)) {
            throw createError(header, "the header repeats the column " + name);
        }
        return column;
    }

    private int[] findIgnoredColumns(CsvRecord header) {
        List<Integer> usedColumns = List.of(ledgerColumn, accountColumn, balanceColumn, limitColumn, stateColumn);
        int[] columns = IntStream.range(0, columnNames.size())
                .filter(column -> !usedColumns.contains(column))
                .toArray();
        for (int column : columns) {
            String name = columnNames.get(column);
            if (LIMIT_NAME.matcher(name).find()) {
                throw createAmbiguityError(header, column, "overdraft_limit");
            }
            if (STATE_NAME.matcher(name).find()) {
                throw createAmbiguityError(header, column, "state");
            }
        }
        return columns;
    }

    private void reportIgnoredColumns(Consumer<String> onWarning) {
        for (int column : ignoredColumns) {
            if (!columnNames.get(column).isEmpty()) {
                onWarning.accept("ignoring the column " + Texts.quote(columnNames.get(column)));
            }
        }
    }

    /** A column of any name may mean the state, if it holds another one than the row would get. */
    private void checkIgnoredFields(CsvRecord row, int state) {
        for (int column : ignoredColumns) {
            String text = getField(row, column);
            for (AccountState other : RESTRICTED_STATES) {
                if (other.getNumber() != state && text.equalsIgnoreCase(other.toString())) {
                    throw createAmbiguityError(row, column, "state");
                }
            }
        }
    }

    /** If a row lacks an ignored column, the missing field may be an earlier one, whose column then has the next value. */
    private void checkMissingFields(CsvRecord row) {
        for (int column : ignoredColumns) {
            if (!columnNames.get(column).isEmpty() && Math.max(column, stateColumn) >= row.getFieldCount()) {
                throw createError(
                        row,
                        "the row has " + row.getFieldCount() + " fields and the header has " + columnNames.size()
                                + "; write a separator for each empty field");
            }
        }
    }

    private IllegalArgumentException createAmbiguityError(CsvRecord row, int column, String meaning) {
        return createError(
                row,
                "column " + (column + 1) + ", " + Texts.quote(columnNames.get(column)) + ", may mean the account's "
                        + meaning + "; put those values in one column named " + meaning + ", or remove it");
    }

    private void parseRow(CsvRecord row, Operation opening) {
        // An unquoted 1,000 shifts the later fields; the surplus field shows that, unless it is empty.
        for (int column = ledgerColumn + 1; column < row.getFieldCount(); column++) {
            boolean isNamed =
                    column < columnNames.size() && !columnNames.get(column).isEmpty();
            if (!isNamed && !getField(row, column).isEmpty()) {
                throw createError(
                        row,
                        "field " + (column + 1) + ", " + Texts.quote(getField(row, column))
                                + ", has no column in the header; write amounts without separators");
            }
        }
        int ledger = ledgers.findIndex(getField(row, ledgerColumn));
        if (ledger < 0) {
            throw createError(row, "ledger " + Texts.quote(getField(row, ledgerColumn)) + " does not exist");
        }
        opening.resetOpening(
                ledger,
                parseInteger(row, accountColumn, 0),
                parseInteger(row, balanceColumn, Long.MIN_VALUE),
                parseInteger(row, limitColumn, 0),
                parseState(row));
        checkIgnoredFields(row, opening.state);
        checkMissingFields(row);
        shiftDetector.checkRow(row);
        if (opening.state == Operation.STATE_CLOSED && opening.openingBalance != 0) {
            throw createError(row, "state closed needs a zero balance, but the balance is " + opening.openingBalance);
        }
    }

    private long parseInteger(CsvRecord row, int column, long minimum) {
        String text = getField(row, column);
        String problem;
        try {
            long value = Long.parseLong(text);
            if (value >= minimum) {
                return value;
            }
            problem = "is negative";
        } catch (NumberFormatException _) {
            if (text.matches("[+-]?[0-9]+")) {
                problem = "is outside the signed 64-bit range";
            } else {
                problem = "is not an integer; write " + (column == accountColumn ? "digits" : "minor units")
                        + " with no separator, fraction, exponent or symbol";
            }
        }
        throw createError(row, columnNames.get(column) + " " + Texts.quote(text) + " " + problem);
    }

    private int parseState(CsvRecord row) {
        String text = stateColumn < 0 ? "" : getField(row, stateColumn);
        try {
            return text.isEmpty()
                    ? Operation.STATE_OPEN
                    : AccountState.parse(text).getNumber();
        } catch (IllegalArgumentException e) {
            throw createError(row, String.valueOf(e.getMessage()));
        }
    }

    static String getField(CsvRecord row, int column) {
        return column < row.getFieldCount() ? stripField(row.getField(column)) : "";
    }

    /** String.strip keeps no-break spaces, which text copied from a web page or a spreadsheet often has. */
    private static String stripField(String field) {
        return field.replace('\u00A0', ' ').strip();
    }

    static IllegalArgumentException createError(CsvRecord row, String problem) {
        return new IllegalArgumentException("line " + row.getStartingLineNumber() + ": " + problem);
    }

    private static IllegalArgumentException createMissingHeaderError() {
        return new IllegalArgumentException("found no header row; expected " + EXPECTED_HEADER);
    }
}
