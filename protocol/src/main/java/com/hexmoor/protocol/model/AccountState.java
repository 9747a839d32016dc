package com.hexmoor.protocol.model;

import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.codec.Texts;
import java.util.List;
import java.util.Locale;

/** What an account accepts. */
public enum AccountState {
    OPEN(0),
    /** Accepts no debits. */
    FROZEN(1),
    /** Accepts nothing; final. */
    CLOSED(2);

    private static final List<AccountState> BY_NUMBER = List.of(values());

    private final int number;
    private final String externalName = name().toLowerCase(Locale.ROOT);

    AccountState(int number) {
        this.number = number;
    }

    /** Returns the state for one of Operation's STATE constants. Throws MalformedDataException if it is newer than this library. */
    public static AccountState fromNumber(int number) {
        if (number < 0 || number >= BY_NUMBER.size()) {
            throw new MalformedDataException("unknown account state=" + number);
        }
        return BY_NUMBER.get(number);
    }

    /** Parses a name in any letter case. */
    public static AccountState parse(String text) {
        for (AccountState state : BY_NUMBER) {
            if (state.externalName.equalsIgnoreCase(text)) {
                return state;
            }
        }
        throw new IllegalArgumentException("state must be open, frozen or closed, but is " + Texts.quote(text));
    }

    public int getNumber() {
        return number;
    }

    /** Returns the name used in JSON and CSV. */
    @Override
    public String toString() {
        return externalName;
    }
}
