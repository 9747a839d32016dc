package com.hexmoor.protocol.model;

import com.hexmoor.protocol.codec.Texts;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** A cluster's ledger codes. A code's index names the ledger in binary messages. */
public final class LedgerCodes {
    private final List<String> codes;
    private final Map<String, Integer> indexes = new HashMap<>();

    public LedgerCodes(List<String> codes) {
        this.codes = List.copyOf(codes);
        for (int index = 0; index < codes.size(); index++) {
            indexes.put(codes.get(index), index);
        }
    }

    /** Returns code in upper case. Only ASCII is converted, so that no other letter aliases a ledger. */
    public static String normalize(String code) {
        for (int index = 0; index < code.length(); index++) {
            if (code.charAt(index) > 0x7F) {
                return code;
            }
        }
        return code.toUpperCase(Locale.ROOT);
    }

    public List<String> getCodes() {
        return codes;
    }

    public String getCode(int index) {
        return codes.get(index);
    }

    /** Returns the index of code, in any letter case, or -1. */
    public int findIndex(String code) {
        return indexes.getOrDefault(normalize(code), -1);
    }

    /** Returns the index of code, or throws {@link HexmoorException} with unknown_ledger. */
    public int getIndex(String code) {
        int index = findIndex(code);
        if (index < 0) {
            throw new HexmoorException(ResultCode.UNKNOWN_LEDGER, "ledger " + Texts.quote(code) + " does not exist");
        }
        return index;
    }
}
