package com.hexmoor.server.cluster;

/** The definition of one setting, whose values have type T. {@link SettingKeys} has every instance. */
public sealed interface Setting<T> {
    /** Who needs a setting, which selects its table in the manual. */
    enum Audience {
        OPERATOR,
        DEVELOPER
    }

    String name();

    SettingType<T> type();

    Audience audience();

    String description();

    /** A setting whose default is a constant. */
    record WithDefault<T>(String name, SettingType<T> type, T defaultValue, Audience audience, String description)
            implements Setting<T> {
        public WithDefault {
            type.parseValue(name, defaultValue.toString());
        }
    }

    /** A setting whose reader computes the default from the machine or the cluster, as defaultDescription states. */
    record Derived<T>(
            String name, SettingType<T> type, String defaultDescription, Audience audience, String description)
            implements Setting<T> {}
}
