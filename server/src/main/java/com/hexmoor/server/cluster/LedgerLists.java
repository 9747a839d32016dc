package com.hexmoor.server.cluster;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** Default and user-supplied ledger codes. */
public final class LedgerLists {
    public static final int MAX_LEDGER_COUNT = 1000;

    private static final Pattern CODE = Pattern.compile("[A-Za-z0-9]{3,12}");
    private static final List<String> CURRENCIES =
            List.of(("USD EUR GBP JPY CNY AUD CAD CHF HKD SGD SEK KRW NOK NZD INR MXN"
                            + " TWD ZAR BRL DKK PLN THB ILS IDR CZK AED TRY HUF CLP SAR PHP MYR COP RON PEN BHD KWD QAR ARS ISK")
                    .split(" "));

    private LedgerLists() {}

    /** Returns count codes: 40 currencies, then L041, L042 and so on. */
    public static List<String> createDefaults(int count) {
        checkCount(count);
        List<String> codes = new ArrayList<>(CURRENCIES.subList(0, Math.min(count, CURRENCIES.size())));
        while (codes.size() < count) {
            codes.add(String.format(Locale.ROOT, "L%03d", codes.size() + 1));
        }
        return List.copyOf(codes);
    }

    /** Returns codes in upper case, or throws IllegalArgumentException if one is malformed or repeated. */
    public static List<String> normalize(List<String> codes) {
        checkCount(codes.size());
        List<String> normalized = codes.stream().map(LedgerLists::normalizeCode).toList();
        Set<String> seen = new HashSet<>();
        for (String code : normalized) {
            if (!seen.add(code)) {
                throw new IllegalArgumentException("ledger code " + code + " is listed twice");
            }
        }
        return normalized;
    }

    /** Returns the ascending indexes in ledgers of codes. */
    public static List<Integer> findIndexes(List<String> codes, List<String> ledgers) {
        List<Integer> indexes = new ArrayList<>();
        for (String code : codes) {
            int index = ledgers.indexOf(normalizeCode(code));
            if (index < 0) {
                throw new IllegalArgumentException("ledger " + code + " is not one of the cluster's ledgers");
            }
            indexes.add(index);
        }
        return indexes.stream().sorted().toList();
    }

    private static String normalizeCode(String code) {
        if (!CODE.matcher(code.strip()).matches()) {
            throw new IllegalArgumentException("ledger code \"" + code + "\" must be 3 to 12 letters and digits");
        }
        return code.strip().toUpperCase(Locale.ROOT);
    }

    private static void checkCount(int count) {
        if (count < 1 || count > MAX_LEDGER_COUNT) {
            throw new IllegalArgumentException(
                    "the ledger count is " + count + " but must be 1 to " + MAX_LEDGER_COUNT);
        }
    }
}
