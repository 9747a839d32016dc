package com.hexmoor.cli.accounts;

import static com.hexmoor.cli.accounts.AccountCsvReader.createError;
import static com.hexmoor.cli.accounts.AccountCsvReader.getField;

import com.hexmoor.protocol.model.Texts;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a row whose fields an unquoted separator, as in 250,000, may have shifted. Such a row has a number after its
 * last numeric column, or two fields that read as one number. That is unambiguous only if no row, and not the header, has fewer fields.
 */
final class ShiftDetector {
    static final Pattern NUMBER = Pattern.compile("[+-]?[0-9][0-9.,]*");
    private static final Pattern PADDED_DIGIT_GROUPS = Pattern.compile("[+-]?[1-9][0-9]{0,2},0[0-9]{2}([^0-9].*)?");

    /** A thousands separator or a decimal comma, with any suffix. */
    private static final Pattern SPLIT_NUMBER =
            Pattern.compile("[+-]?([1-9][0-9]{0,2},[0-9]{3}|[0-9]+,[0-9]{2})([^0-9].*)?");

    private final char separator;
    private final int[] numericColumns;
    private final int lastNumericColumn;
    private CsvRecord shortestRow;
    private @Nullable CsvRecord longestSuspectRow;

    ShiftDetector(CsvRecord header, char separator, int... numericColumns) {
        this.separator = separator;
        this.numericColumns = numericColumns;
        lastNumericColumn = Arrays.stream(numericColumns).max().orElseThrow();
        shortestRow = header;
    }

    /** Throws IllegalArgumentException if row is ambiguous, or shows that an earlier one is. */
    void checkRow(CsvRecord row) {
        if (row.getFieldCount() < shortestRow.getFieldCount()) {
            shortestRow = row;
        }
        checkDigitGroups(row);
        if ((longestSuspectRow == null || row.getFieldCount() > longestSuspectRow.getFieldCount())
                && (hasTrailingNumber(row) || findFieldPair(row, SPLIT_NUMBER) != null)) {
            longestSuspectRow = row;
        }
        if (longestSuspectRow != null && longestSuspectRow.getFieldCount() > shortestRow.getFieldCount()) {
            throw createError(
                    longestSuspectRow,
                    "the row has " + longestSuspectRow.getFieldCount() + " fields and line "
                            + shortestRow.getStartingLineNumber() + " has " + shortestRow.getFieldCount()
                            + ", so a value may be split; write amounts without separators, and give every row the"
                            + " header's fields");
        }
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
        String pair = findFieldPair(row, PADDED_DIGIT_GROUPS);
        if (pair != null) {
            throw createError(
                    row,
                    Texts.quote(pair) + " may be one number or two; write amounts without separators or leading zeros,"
                            + " or remove the ignored columns");
        }
    }

    /** Returns the first numeric field that matches pattern together with the next one, joined by their comma, or null. */
    private @Nullable String findFieldPair(CsvRecord row, Pattern pattern) {
        if (separator != ',') {
            return null;
        }
        return Arrays.stream(numericColumns)
                .mapToObj(column -> getField(row, column) + "," + getField(row, column + 1))
                .filter(pattern.asMatchPredicate())
                .findFirst()
                .orElse(null);
    }
}
