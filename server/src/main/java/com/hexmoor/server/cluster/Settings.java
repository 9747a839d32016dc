package com.hexmoor.server.cluster;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The values that override the defaults in {@link SettingKeys}, as text by name. */
public record Settings(Map<String, String> values) {
    /** Throws IllegalArgumentException for an unknown name or an invalid value. */
    public Settings {
        values.forEach(Settings::validateValue);
    }

    public Settings withOverrides(Map<String, String> overrides) {
        Map<String, String> merged = new TreeMap<>(values);
        merged.putAll(overrides);
        return new Settings(merged);
    }

    /** Returns the ids of the sequencers that the operator declares to have a current disk. */
    public List<String> getTrustedSequencers() {
        return splitList(get(SettingKeys.TRUSTED_SEQUENCERS));
    }

    public List<String> getExtraNames() {
        return splitList(get(SettingKeys.TLS_EXTRA_NAMES));
    }

    static List<String> splitList(String text) {
        return text.isBlank() ? List.of() : List.of(text.strip().split("\\s*,\\s*", -1));
    }

    public boolean isSet(Setting<?> setting) {
        return values.containsKey(setting.name());
    }

    public <T> T get(Setting.WithDefault<T> setting) {
        return getOrDefault(setting, setting.defaultValue());
    }

    public long getLong(Setting.Derived<Long> setting, long defaultValue) {
        return getOrDefault(setting, defaultValue);
    }

    public int getInt(Setting.Derived<Integer> setting, int defaultValue) {
        return getOrDefault(setting, defaultValue);
    }

    public String getString(Setting.Derived<String> setting, String defaultValue) {
        return getOrDefault(setting, defaultValue);
    }

    private <T> T getOrDefault(Setting<T> setting, T defaultValue) {
        String text = values.get(setting.name());
        return text == null ? defaultValue : setting.type().parseValue(setting.name(), text);
    }

    private static void validateValue(String name, String text) {
        Setting<?> setting = SettingKeys.findSetting(name);
        if (setting == null) {
            throw new IllegalArgumentException(
                    "unknown setting \"" + name + "\"; the closest name is " + findClosestName(name));
        }
        setting.type().parseValue(name, text);
    }

    /** Returns the name that shares the longest prefix and suffix with unknownName. */
    private static String findClosestName(String unknownName) {
        return Collections.max(
                SettingKeys.listSettings().stream().map(Setting::name).toList(),
                Comparator.<String>comparingLong(name -> Stream.iterate(1, length -> length + 1)
                                .limit(name.length())
                                .filter(length -> unknownName.startsWith(name.substring(0, length))
                                        || unknownName.endsWith(name.substring(name.length() - length)))
                                .count())
                        .thenComparingInt(name -> -name.length()));
    }
}
