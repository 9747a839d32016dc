package com.hexmoor.cli.accounts;

import static com.hexmoor.cli.accounts.AccountCsvReader.createError;
import static com.hexmoor.cli.accounts.AccountCsvReader.getField;

import com.hexmoor.protocol.codec.Texts;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a row whose fields an unquoted separator, as in 250,000, may have shifted. A number after the last numeric column is
 * unambiguous only if no row, and not the header, has fewer fields. So are two fields that read as one number, except that
 * other rows may be shorter if a word follows the last numeric column, since no shift has moved that out of it.
 */
final class ShiftDetector {
    static final Pattern NUMBER = Pattern.compile("[+-]?[0-9][0-9.,]*");
    private static final Pattern PADDED_DIGIT_GROUPS = Pattern.compile("[+-]?[1-9][0-9]{0,2},0[0-9]{2}([^0-9].*)?");

    private static final Pattern DIGIT_GROUPS = Pattern.compile("[1-9][0-9]{0,2},[0-9]{3}");

    /** Digit groups or a decimal comma, with any suffix. The fraction 0 would not change the amount. */
    private static final Pattern SPLIT_AMOUNT = Pattern.compile("[+-]?[0-9]+,(?!0$)[0-9].*");

    private final char separator;
    private final CsvRecord header;
    private final int accountColumn;

    /** The amounts, and the other columns whose split would shift a number. */
    private final int[] splitColumns;

    private final int[] numericColumns;
    private final int lastNumericColumn;
    private CsvRecord shortestRow;
    private @Nullable CsvRecord longestSuspectRow;

    ShiftDetector(CsvRecord header, char separator, int accountColumn, int... amountColumns) {
        this.separator = separator;
        this.header = header;
        this.accountColumn = accountColumn;
        numericColumns = IntStream.concat(IntStream.of(accountColumn), Arrays.stream(amountColumns))
                .toArray();
        lastNumericColumn = Arrays.stream(numericColumns).max().orElseThrow();
        splitColumns = IntStream.rangeClosed(0, lastNumericColumn)
                .filter(column -> column != accountColumn)
                .toArray();
        shortestRow = header;
    }

    /** Throws IllegalArgumentException if row is ambiguous, or shows that an earlier one is. */
    void checkRow(CsvRecord row) {
        if (row.getFieldCount() < shortestRow.getFieldCount()) {
            shortestRow = row;
        }
        checkDigitGroups(row);
        if ((longestSuspectRow == null || row.getFieldCount() > longestSuspectRow.getFieldCount())
                && (hasTrailingNumber(row) || (!hasTrailingWord(row) && hasSplitNumber(row)))) {
            longestSuspectRow = row;
        }
        if (longestSuspectRow != null && longestSuspectRow.getFieldCount() > shortestRow.getFieldCount()) {
            throw createFieldCountError(longestSuspectRow, shortestRow);
        }
        if (row.getFieldCount() > header.getFieldCount() && hasSplitNumber(row)) {
            throw createFieldCountError(row, header);
        }
    }

    private static IllegalArgumentException createFieldCountError(CsvRecord row, CsvRecord shorterRow) {
        return createError(
                row,
                "the row has " + row.getFieldCount() + " fields and line " + shorterRow.getStartingLineNumber()
                        + " has " + shorterRow.getFieldCount()
                        + ", so a value may be split; write amounts without separators, and give every row the"
                        + " header's fields");
    }

    private boolean hasSplitNumber(CsvRecord row) {
        return findFieldPair(row, SPLIT_AMOUNT, splitColumns) != null
                || findFieldPair(row, DIGIT_GROUPS, accountColumn) != null;
    }

    private boolean hasTrailingWord(CsvRecord row) {
        String field = getField(row, lastNumericColumn + 1);
        return !field.isEmpty() && !Character.isDigit(field.charAt(0));
    }

    private boolean hasTrailingNumber(CsvRecord row) {
        for (int column = lastNumericColumn + 1; column < row.getFieldCount(); column++) {
            if (NUMBER.matcher(getField(row, column)).matches()) {
                return true;
            }
        }
        return false;
    }

    /** The field counts are equal if every row both splits an amount and omits its last field. */
    private void checkDigitGroups(CsvRecord row) {
        String pair = findFieldPair(row, PADDED_DIGIT_GROUPS, numericColumns);
        if (pair != null) {
            throw createError(
                    row,
                    Texts.quote(pair) + " may be one number or two; write amounts without separators or leading zeros,"
                            + " or remove the ignored columns");
        }
    }

    /** Returns the first field in columns that matches pattern together with the next one, joined by their comma, or null. */
    private @Nullable String findFieldPair(CsvRecord row, Pattern pattern, int... columns) {
        if (separator != ',') {
            return null;
        }
        return Arrays.stream(columns)
                .mapToObj(column -> getField(row, column) + "," + getField(row, column + 1))
                .filter(pattern.asMatchPredicate())
                .findFirst()
                .orElse(null);
    }
}
