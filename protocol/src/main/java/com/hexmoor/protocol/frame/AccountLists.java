package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.List;

/**
 * The accounts of a reply. The rows have the fields that every release reads. The amounts of open holds are at the reply's
 * end, which a client that does not know them ignores.
 *
 * <pre>
 * rows:  varint count, and for each: varint number, signed varint balance, varint overdraft limit, state byte
 * holds: absent if empty; varint count, and for each: varint row index, varint held, varint incoming
 * </pre>
 */
final class AccountLists {
    private AccountLists() {}

    static void encodeRows(List<AccountRecord> accounts, ByteWriter out) {
        Lists.encode(
                accounts,
                out,
                account -> out.writeVarint(account.number())
                        .writeSignedVarint(account.balance())
                        .writeVarint(account.overdraftLimit())
                        .writeByte(account.state()));
    }

    static List<AccountRecord> decodeRows(ByteReader in) {
        return Lists.decode(
                in, () -> new AccountRecord(in.readVarint(), in.readSignedVarint(), in.readVarint(), readState(in)));
    }

    static void encodeHolds(List<AccountRecord> accounts, ByteWriter out) {
        var indexes = new ArrayList<Integer>();
        for (int index = 0; index < accounts.size(); index++) {
            if (accounts.get(index).hasHolds()) {
                indexes.add(index);
            }
        }
        if (!indexes.isEmpty()) {
            Lists.encode(
                    indexes,
                    out,
                    index -> out.writeVarint(index)
                            .writeVarint(accounts.get(index).held())
                            .writeVarint(accounts.get(index).incoming()));
        }
    }

    /** Returns rows with the amounts that follow in in, if there are any. */
    static List<AccountRecord> decodeHolds(List<AccountRecord> rows, ByteReader in) {
        if (!in.hasRemaining()) {
            return rows;
        }
        var accounts = new ArrayList<>(rows);
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            int index = in.readVarintAsInt();
            if (index >= accounts.size()) {
                throw new MalformedDataException("account index=" + index + " is not below " + accounts.size());
            }
            accounts.set(index, accounts.get(index).withHolds(in.readVarint(), in.readVarint()));
        }
        return List.copyOf(accounts);
    }

    private static int readState(ByteReader in) {
        int state = in.readByte();
        if (state > AccountRecord.MAX_STATE) {
            throw new MalformedDataException("unknown account state=" + state);
        }
        return state;
    }
}
