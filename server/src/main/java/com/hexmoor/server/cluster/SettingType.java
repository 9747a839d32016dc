package com.hexmoor.server.cluster;

import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The valid values of a setting.
 *
 * @param expectation completes the sentence "The value must be ..."
 * @param parser converts a text that passes isValid
 */
public record SettingType<T>(String expectation, Predicate<String> isValid, Function<String, T> parser) {
    /** ArchiveUrl throws a message of its own, which does not repeat a credential. */
    static final SettingType<String> ARCHIVE_URL =
            ofText(ArchiveUrl.SYNTAX, url -> url.isEmpty() || ArchiveUrl.parse(url) != null);

    /** ClusterValidator compares the ids with the cluster's nodes. */
    static final SettingType<String> NODE_IDS = ofText("a list of node ids", _ -> true);

    static final SettingType<String> HOST_NAMES = ofText(
            "host names or IP addresses, separated by commas",
            text -> Settings.splitList(text).stream().allMatch(SettingType::isHostName));

    static final SettingType<String> SECRET = ofText("64 hexadecimal digits", text -> text.matches("\\p{XDigit}{64}"));

    static SettingType<Integer> ofInt(int minimum, int maximum) {
        return ofRange(minimum, maximum, Integer::valueOf);
    }

    static SettingType<Long> ofLong(long minimum, long maximum) {
        return ofRange(minimum, maximum, Long::valueOf);
    }

    static SettingType<String> ofChoice(String... choices) {
        return ofText("one of " + String.join(", ", choices), List.of(choices)::contains);
    }

    /** Throws IllegalArgumentException, with settingName in its message, if text is invalid. */
    T parseValue(String settingName, String text) {
        if (!isValid.test(text)) {
            throw new IllegalArgumentException(
                    "setting " + settingName + " is \"" + text + "\" but must be " + expectation);
        }
        return parser.apply(text);
    }

    private static boolean isHostName(String name) {
        return name.matches("\\p{XDigit}{0,4}(:\\p{XDigit}{0,4}){2,7}")
                || name.matches("(\\*\\.)?([\\p{Alnum}-]{1,63}\\.){0,16}[\\p{Alnum}-]{1,63}");
    }

    private static SettingType<String> ofText(String expectation, Predicate<String> isValid) {
        return new SettingType<>(expectation, isValid, Function.identity());
    }

    private static <T> SettingType<T> ofRange(long minimum, long maximum, Function<String, T> parser) {
        return new SettingType<>(
                "an integer from " + minimum + " to " + maximum,
                text -> text.matches("[0-9]{1,18}")
                        && Long.parseLong(text) >= minimum
                        && Long.parseLong(text) <= maximum,
                parser);
    }
}
