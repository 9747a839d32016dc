package com.hexmoor.server.cluster;

import org.jspecify.annotations.Nullable;

/**
 * The version of the formats and messages that a cluster's nodes may use. It is part of the {@link Layout}, so the log commits it and
 * each node stores it. A release that adds a format or a message raises NEWEST, and uses the addition only once {@link
 * Layout#clusterVersion} has reached that value. Until then its nodes can return to the previous release.
 */
public final class ClusterVersion {
    /** The version of a layout that states none. */
    public static final int INITIAL = 4;

    /** The highest version that this release supports, and that of a new cluster. */
    public static final int NEWEST = 5;

    /** The first version in which execution checks that a resolution's hold is open. */
    public static final int HOLD_CHECK = 5;

    /** The first version in which a new log starts with its layout. */
    public static final int LOGGED_FIRST_LAYOUT = 5;

    /** The first version in which an id index limits its domains by its budget. */
    public static final int ID_DOMAIN_LIMIT = 5;

    /** The first version in which a token names the member_admin tokens that created it. */
    public static final int TOKEN_ANCESTORS = 5;

    /** The first version in which the acknowledgement of a fence has the log's tokens and layout. */
    public static final int FENCE_FINAL_STATE = 5;

    /** The first version in which the receiver of a snapshot marks its id digests, and derives its own. */
    public static final int INHERITED_DIGEST_MARKERS = 5;

    /** The first version in which the archive's heartbeat names the sequencers' network namespace. */
    public static final int HEARTBEAT_NAMESPACE = 5;

    private ClusterVersion() {}

    /** Returns why this release cannot run with clusterVersion, or null. */
    public static @Nullable String findConflict(int clusterVersion) {
        return clusterVersion >= INITIAL && clusterVersion <= NEWEST
                ? null
                : "cluster_version is %d, but this release supports %d to %d; install the release of the other nodes"
                        .formatted(clusterVersion, INITIAL, NEWEST);
    }
}
