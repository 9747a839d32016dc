package com.hexmoor.server.config;

import java.util.Map;

/** Overrides of tunable values, by name. The component that uses a value states its default. */
public record Settings(Map<String, String> values) {
    public long getLong(String name, long defaultValue) {
        String value = values.get(name);
        return value == null ? defaultValue : Long.parseLong(value);
    }

    public int getInt(String name, int defaultValue) {
        return Math.toIntExact(getLong(name, defaultValue));
    }

    public String getString(String name, String defaultValue) {
        return values.getOrDefault(name, defaultValue);
    }
}
