package com.hexmoor.server.cluster;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Overrides of tunable values, by name. {@link SettingRules} lists the names and valid values, and the component that
 * uses a value states its default.
 */
public record Settings(Map<String, String> values) {
    /** Throws IllegalArgumentException for an unknown name or an invalid value. */
    public Settings {
        values.forEach(SettingRules::validateSetting);
    }

    public Settings withOverrides(Map<String, String> overrides) {
        Map<String, String> merged = new TreeMap<>(values);
        merged.putAll(overrides);
        return new Settings(merged);
    }

    /** Returns the ids of the sequencers that the operator declares to have a current disk. */
    public List<String> getTrustedSequencers() {
        String ids = getString("trusted_sequencers", "").strip();
        return ids.isEmpty() ? List.of() : List.of(ids.split("\\s*,\\s*", -1));
    }

    public long getLong(String name, long defaultValue) {
        return Long.parseLong(getString(name, Long.toString(defaultValue)));
    }

    public int getInt(String name, int defaultValue) {
        return Math.toIntExact(getLong(name, defaultValue));
    }

    public String getString(String name, String defaultValue) {
        if (!SettingRules.getNames().contains(name)) {
            throw new IllegalStateException("the code reads setting " + name + ", which SettingRules does not list");
        }
        return values.getOrDefault(name, defaultValue);
    }
}
