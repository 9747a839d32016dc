package com.hexmoor.cli.command;

import com.hexmoor.protocol.codec.Texts;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.AccountRange;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses command arguments. A wrong one throws IllegalArgumentException that names the expected form. */
public final class Arguments {
    private static final Pattern ACCOUNT_RANGE = Pattern.compile("([A-Za-z0-9]+|\\*)(?::([0-9]+)(?:-([0-9]+))?)?");

    private Arguments() {}

    public static AccountKey parseAccount(String text) {
        Matcher matcher = ACCOUNT_RANGE.matcher(text);
        if (!matcher.matches() || matcher.group(2) == null || matcher.group(3) != null) {
            throw new IllegalArgumentException("expected an account such as USD:1001, but found " + Texts.quote(text));
        }
        return new AccountKey(matcher.group(1), parseAccountNumber(matcher.group(2)));
    }

    static AccountRange parseAccountRange(String text) {
        Matcher matcher = ACCOUNT_RANGE.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    "expected a scope such as USD, USD:1001, USD:1000-1999 or *:1000-1999, but found "
                            + Texts.quote(text));
        }
        if (matcher.group(2) == null) {
            return AccountRange.ofLedger(matcher.group(1));
        }
        long first = parseAccountNumber(matcher.group(2));
        long last = matcher.group(3) == null ? first : parseAccountNumber(matcher.group(3));
        if (last < first) {
            throw new IllegalArgumentException("scope " + Texts.quote(text) + " ends before it starts");
        }
        return new AccountRange(matcher.group(1), first, last);
    }

    /** Parses an RFC 3339 time, or a date, which means its start in UTC. */
    public static Instant parseTime(String text) {
        try {
            return text.contains(":")
                    ? OffsetDateTime.parse(text.replace(' ', 'T')).toInstant()
                    : LocalDate.parse(text).atStartOfDay(ZoneOffset.UTC).toInstant();
        } catch (DateTimeParseException e) {
            throw new IllegalArgumentException(
                    "expected a time such as 2030-01-31T12:00:00Z or a date, but found " + Texts.quote(text), e);
        }
    }

    private static long parseAccountNumber(String digits) {
        try {
            return Long.parseLong(digits);
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException("account " + Texts.quote(digits) + " exceeds 2^63-1", e);
        }
    }
}
