package com.hexmoor.server.runtime;

import java.util.Objects;

/** The release that this process runs. */
public final class Release {
    /** From the jar's manifest. */
    public static final String VERSION =
            Objects.requireNonNullElse(Release.class.getPackage().getImplementationVersion(), "(not packaged)");

    private Release() {}
}
