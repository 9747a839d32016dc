package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Texts;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Identifies the published order through position. A cluster that has lost any of it, as after a rollback of every disk or a restore
 * from an older backup, answers the mark with history_lost.
 *
 * @param branchId identifies the run of the sequencers that ordered the operation at position
 */
public record HistoryMark(long position, long branchId) {
    /** The mark of the empty history, which every cluster has. */
    public static final HistoryMark NONE = new HistoryMark(0, 0);

    private static final Pattern TEXT = Pattern.compile("([0-9]{1,18})-([0-9a-fA-F]{16})");

    /** Parses the result of {@link #toString}, or throws IllegalArgumentException. */
    public static HistoryMark parse(String text) {
        Matcher matcher = TEXT.matcher(text.strip());
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    "a history mark is a position, a hyphen and 16 hexadecimal digits, but is " + Texts.quote(text));
        }
        return new HistoryMark(Long.parseLong(matcher.group(1)), Long.parseUnsignedLong(matcher.group(2), 16));
    }

    public static HistoryMark decode(ByteReader in) {
        return new HistoryMark(in.readVarint(), in.readLong());
    }

    public ByteWriter encode(ByteWriter out) {
        return out.writeVarint(position).writeLong(branchId);
    }

    @Override
    public String toString() {
        return position + "-" + HexFormat.of().toHexDigits(branchId);
    }
}
