package com.hexmoor.server.objects.manifest;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.schema.RestoreOrigin;
import java.util.ArrayList;
import java.util.List;

/** Derives values from a {@link RestoreOrigin}. The default instance describes a cluster that was not restored. */
public final class RestoreOrigins {
    /** Its existence tells the leader that the store has every inherited object. */
    public static final String COMPLETION_KEY = "restore-completed";

    private RestoreOrigins() {}

    /** Returns the URLs of the stores that may have objects which the cluster's own store lacks, for NodeRuntime.openArchive. */
    public static List<String> listSourceUrls(RestoreOrigin origin) {
        return origin.getPendingSourcesList().stream()
                .map(RestoreOrigins::formatUrl)
                .toList();
    }

    /** Returns a URL whose fragment selects the directory of the source's cluster. */
    public static String formatUrl(RestoreOrigin.Source source) {
        return source.getUrl() + "#" + source.getClusterId();
    }

    /** Returns the origin for the next manifest. It blocks while a copy is pending, and throws ArchiveException. */
    public static RestoreOrigin refreshOrigin(RestoreOrigin origin, Archive store) {
        return origin.getPendingSourcesCount() > 0 && store.getSize(COMPLETION_KEY) != Archive.ABSENT
                ? origin.toBuilder().clearPendingSources().build()
                : origin;
    }

    /** Returns the ids of the clusters from which the cluster descends, and which can still commit. */
    public static List<String> listUnfencedIds(RestoreOrigin origin) {
        return origin.getIsRehearsal() && origin.getUnfencedClusterIdsCount() == 0
                ? List.of(origin.getClusterId())
                : origin.getUnfencedClusterIdsList();
    }

    public static boolean hasFencedSource(RestoreOrigin origin) {
        return !listUnfencedIds(origin).contains(origin.getClusterId());
    }

    public static List<String> listWarnings(RestoreOrigin origin) {
        var warnings = new ArrayList<String>();
        origin.getPendingSourcesList()
                .forEach(source -> warnings.add("the cluster needs the old archive " + source.getUrl()
                        + " until restore has copied it; if that has stopped, run restore --resume"));
        if (origin.getIsRehearsal()) {
            warnings.add("the cluster is a rehearsal: it was restored without --take-over, so cluster "
                    + String.join(" and cluster ", listUnfencedIds(origin))
                    + " can still commit; give it no real payments");
        }
        return warnings;
    }
}
