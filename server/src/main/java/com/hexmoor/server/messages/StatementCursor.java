package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import java.util.Base64;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** An account's state after position, from which any replica continues a statement without reading earlier history. */
public record StatementCursor(long position, boolean isOpened, long balance) {
    public static final StatementCursor START = new StatementCursor(0, false, 0);

    void encode(ByteWriter out) {
        out.writeVarint(position).writeBoolean(isOpened).writeSignedVarint(balance);
    }

    static StatementCursor decode(ByteReader in) {
        return new StatementCursor(in.readVarint(), in.readBoolean(), in.readSignedVarint());
    }

    /** Returns the text for clients. Its checksum detects a typing error or another account's cursor. */
    public String formatText(int ledger, long account) {
        var out = new ByteWriter();
        encode(out);
        var crc = new CRC32C();
        crc.update(new ByteWriter()
                .writeInt(ledger)
                .writeLong(account)
                .writeBytes(out)
                .toByteArray());
        out.writeInt((int) crc.getValue());
        return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toByteArray());
    }

    /** Returns null unless text is empty or was formatted for this account. */
    public static @Nullable StatementCursor parseText(String text, int ledger, long account) {
        if (text.isEmpty()) {
            return START;
        }
        try {
            StatementCursor cursor =
                    decode(new ByteReader(Base64.getUrlDecoder().decode(text)));
            return cursor.position >= 0 && cursor.formatText(ledger, account).equals(text) ? cursor : null;
        } catch (IllegalArgumentException | MalformedDataException exception) {
            return null;
        }
    }
}
