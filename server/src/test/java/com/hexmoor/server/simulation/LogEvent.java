package com.hexmoor.server.simulation;

import java.util.List;

/** One call of a node's log method; fields alternate names and values. */
public record LogEvent(long timeNanos, int nodeIndex, System.Logger.Level level, String name, List<String> fields) {}
