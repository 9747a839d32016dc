package com.hexmoor.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class SettingsPageTest {
    private static final Path PAGE = Path.of(System.getProperty("hexmoor.checkout"), "docs/settings.md");
    private static final String MARKER =
            "<!-- SettingsPageTest generates the rest of this page from SettingKeys. -->\n";

    @Test
    void pageMatchesTheDefinitions() throws IOException {
        String page = Files.readString(PAGE);
        assertThat(page).contains(MARKER);
        String expected = page.substring(0, page.indexOf(MARKER))
                + MARKER
                + formatSection("For operators", Setting.Audience.OPERATOR)
                + formatSection("For tests and experiments", Setting.Audience.DEVELOPER);
        if (Boolean.getBoolean("hexmoor.writeSettingsPage")) {
            Files.writeString(PAGE, expected);
        }
        assertThat(PAGE)
                .as("run bin/test -pl server -am -Dtest=SettingsPageTest -Dhexmoor.writeSettingsPage")
                .hasContent(expected);
    }

    private static String formatSection(String title, Setting.Audience audience) {
        return SettingKeys.listSettings().stream()
                .filter(setting -> setting.audience() == audience)
                .map(setting -> "| `%s` | %s | %s | %s |\n"
                        .formatted(
                                setting.name(),
                                formatDefault(setting),
                                setting.type().expectation().replaceFirst("an integer from |one of ", ""),
                                setting.description()))
                .collect(Collectors.joining(
                        "", "\n## " + title + "\n\n| Setting | Default | Values | Meaning |\n|---|---|---|---|\n", ""));
    }

    private static String formatDefault(Setting<?> setting) {
        return switch (setting) {
            case Setting.Derived<?> derived -> derived.defaultDescription();
            case Setting.WithDefault<?> constant ->
                formatValue(constant.defaultValue(), setting.name().contains("_bytes"));
        };
    }

    private static String formatValue(Object value, boolean isSize) {
        if (!(value instanceof Number number)) {
            return value.equals("") ? "None" : "`" + value + "`";
        }
        return isSize && number.longValue() % (1 << 20) == 0
                ? (number.longValue() >> 20) + " MiB"
                : String.format(Locale.ROOT, "%,d", number.longValue());
    }
}
