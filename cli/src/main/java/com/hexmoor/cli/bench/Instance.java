package com.hexmoor.cli.bench;

import com.hexmoor.protocol.codec.Texts;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One of the count processes that share a run; index is in [0, count). */
record Instance(int index, int count) {
    private static final Pattern FORMAT = Pattern.compile("([0-9]{1,4})/([1-9][0-9]{0,3})");

    /** Parses "I/N". N/N means 0/N, so that instances may be numbered from 0 or from 1. */
    static Instance parseInstance(String text) {
        Matcher matcher = FORMAT.matcher(text);
        if (!matcher.matches() || Integer.parseInt(matcher.group(1)) > Integer.parseInt(matcher.group(2))) {
            throw new IllegalArgumentException("--instance must be I/N with I <= N, but is " + Texts.quote(text));
        }
        int count = Integer.parseInt(matcher.group(2));
        return new Instance(Integer.parseInt(matcher.group(1)) % count, count);
    }
}
