package com.hexmoor.server.config;

import java.util.Map;
import java.util.TreeMap;

/** Overrides of tunable values, by name. The component that uses a value states its default. */
public record Settings(Map<String, String> values) {
    public long getLong(String name, long defaultValue) {
        String value = values.get(name);
        try {
            return value == null ? defaultValue : Long.parseLong(value);
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException("setting " + name + " is \"" + value + "\" but must be an integer", e);
        }
    }

    public Settings withOverrides(Map<String, String> overrides) {
        Map<String, String> merged = new TreeMap<>(values);
        merged.putAll(overrides);
        return new Settings(merged);
    }

    public int getInt(String name, int defaultValue) {
        return Math.toIntExact(getLong(name, defaultValue));
    }

    public String getString(String name, String defaultValue) {
        return values.getOrDefault(name, defaultValue);
    }
}
