package com.hexmoor.protocol.codec;

/**
 * An account's values at one position. Tables, checkpoints, hashes, captures and replies all pass accounts in this form.
 *
 * <pre>
 * varint number, signed varint available, flags byte, [varint overdraft limit], [varint held, varint incoming]
 * flags: bit 0, the limit follows; bits 1-4, the state; bit 5, held and incoming follow
 * </pre>
 *
 * @param available the balance less held, which is what a leg changes and what a funds check reads
 * @param state one of {@link Operation}'s states, or in a reply STATE_NOT_FOUND
 * @param held the sum of the account's debits in open holds
 * @param incoming the sum of its credits in open holds
 */
public record AccountRecord(long number, long available, long overdraftLimit, int state, long held, long incoming) {
    /** The state with which a reply names an account that does not exist. */
    public static final int STATE_NOT_FOUND = 3;

    public static final int MAX_STATE = 15;

    /** An upper bound on the size of an encoding. */
    public static final int MAX_ENCODED_BYTES = 51;

    private static final int HAS_LIMIT = 1;
    private static final int STATE_SHIFT = 1;
    private static final int HAS_HOLDS = 1 << 5;

    public AccountRecord {
        if ((state & ~MAX_STATE) != 0) {
            throw new IllegalArgumentException("state=" + state + " is outside [0, " + MAX_STATE + "]");
        }
    }

    /** Creates an account that is in no open hold. */
    public AccountRecord(long number, long balance, long overdraftLimit, int state) {
        this(number, balance, overdraftLimit, state, 0, 0);
    }

    public static AccountRecord createNotFound(long number) {
        return new AccountRecord(number, 0, 0, STATE_NOT_FOUND);
    }

    /** Returns the amount that counts in the ledger's total. A hold does not change it until it is posted. */
    public long balance() {
        return available + held;
    }

    public boolean hasHolds() {
        return (held | incoming) != 0;
    }

    public AccountRecord withAvailable(long newAvailable) {
        return new AccountRecord(number, newAvailable, overdraftLimit, state, held, incoming);
    }

    public AccountRecord addAmounts(long availableChange, long heldChange, long incomingChange) {
        return new AccountRecord(
                number,
                available + availableChange,
                overdraftLimit,
                state,
                held + heldChange,
                incoming + incomingChange);
    }

    public AccountRecord withTerms(long newOverdraftLimit, int newState) {
        return new AccountRecord(number, available, newOverdraftLimit, newState, held, incoming);
    }

    /** Returns an account with the same balance. */
    public AccountRecord withHolds(long newHeld, long newIncoming) {
        return new AccountRecord(number, balance() - newHeld, overdraftLimit, state, newHeld, newIncoming);
    }

    public void encode(ByteWriter out) {
        out.writeVarint(number).writeSignedVarint(available);
        out.writeByte(state << STATE_SHIFT | (overdraftLimit == 0 ? 0 : HAS_LIMIT) | (hasHolds() ? HAS_HOLDS : 0));
        if (overdraftLimit != 0) {
            out.writeVarint(overdraftLimit);
        }
        if (hasHolds()) {
            out.writeVarint(held).writeVarint(incoming);
        }
    }

    public static AccountRecord decode(ByteReader in) {
        long number = in.readVarint();
        long available = in.readSignedVarint();
        int flags = in.readByte();
        if (flags >= HAS_HOLDS << 1) {
            throw new MalformedDataException("account=" + number + " has unknown flags=" + flags);
        }
        long overdraftLimit = (flags & HAS_LIMIT) == 0 ? 0 : in.readVarint();
        long held = (flags & HAS_HOLDS) == 0 ? 0 : in.readVarint();
        long incoming = (flags & HAS_HOLDS) == 0 ? 0 : in.readVarint();
        return new AccountRecord(number, available, overdraftLimit, flags >> STATE_SHIFT & MAX_STATE, held, incoming);
    }
}
