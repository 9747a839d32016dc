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
    CLOSED(2),
    /** Accepts no debits and no credits. */
    BLOCKED(4);

    private static final List<AccountState> STATES = List.of(values());

    private final int number;
    private final String externalName = name().toLowerCase(Locale.ROOT);

    AccountState(int number) {
        this.number = number;
    }

    /** Returns the state for one of Operation's STATE constants. Throws MalformedDataException if it is newer than this library. */
    public static AccountState fromNumber(int number) {
        for (AccountState state : STATES) {
            if (state.number == number) {
                return state;
            }
        }
        throw new MalformedDataException("unknown account state=" + number);
    }

    /** Parses a name in any letter case. */
    public static AccountState parse(String text) {
        for (AccountState state : STATES) {
            if (state.externalName.equalsIgnoreCase(text)) {
                return state;
            }
        }
        throw new IllegalArgumentException(
                "state must be open, frozen, blocked or closed, but is " + Texts.quote(text));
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
