package com.hexmoor.server.scheduling;

import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.Settings;
import java.util.Locale;

/**
 * When a check may read its account; the setting "scheduling". Every rule gives the outcomes of serial execution. The
 * weaker two gain nothing and exist for comparison; see journal/scheduling-rules.md.
 */
public enum Scheduling {
    /** Textbook Calvin: after every earlier operation on the account is decided. */
    LOCKS,
    /** As soon as the lowest or highest possible balance settles the check. */
    BOUNDS,
    /** Bounds, and the queue of an account with unsettled checks is published for a relay to evaluate. */
    DEFERRED;

    public static Scheduling readSetting(Settings settings) {
        return valueOf(settings.get(SettingKeys.SCHEDULING).toUpperCase(Locale.ROOT));
    }
}
