package com.hexmoor.protocol.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Entries, oldest first. nextCursor is null after the last page; an earlier page may have no entries. */
public record StatementPage(
        long position,
        List<StatementEntry> entries,
        @Nullable String nextCursor) {}
