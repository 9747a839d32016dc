package com.hexmoor.protocol.model;

import java.util.List;

/** Consecutive entries of the published order. It is empty only past the end of the log. */
public record LogPage(List<LogEntry> entries, long nextPosition) {}
