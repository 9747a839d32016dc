package com.hexmoor.testing.simulation;

import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.testing.history.PromiseViolation;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/** The stores that one cluster has had as its archive_url. A store is abandoned if it holds a log that was rolled back. */
final class SimulatedStores {
    private final SimulatedCluster cluster;
    private final Map<String, SimulatedArchive> storesByUrl = new TreeMap<>();
    private final Map<String, Map<String, byte[]>> abandonedObjectsByUrl = new TreeMap<>();
    private String currentUrl;

    SimulatedStores(SimulatedCluster cluster) {
        this.cluster = cluster;
        currentUrl = cluster.getConfig().settings().get(SettingKeys.ARCHIVE_URL);
        storesByUrl.put(currentUrl, cluster.getArchive());
    }

    String getCurrentUrl() {
        return currentUrl;
    }

    void setCurrentUrl(String url) {
        currentUrl = url;
    }

    SimulatedArchive getCurrentStore() {
        return getStore(currentUrl);
    }

    SimulatedArchive getStore(String url) {
        return Objects.requireNonNull(storesByUrl.get(url));
    }

    /** Creates an empty store, and returns its URL. */
    String createStore() {
        String url = "file:/store-" + cluster.getConfig().clusterId() + "-" + storesByUrl.size();
        storesByUrl.put(url, new SimulatedArchive(cluster.getScheduler().getRandom()));
        cluster.addStore(url, getStore(url));
        return url;
    }

    /** Returns the URLs of the earlier stores that hold a prefix of the current log. */
    List<String> listReusableUrls() {
        return storesByUrl.keySet().stream()
                .filter(url -> !url.equals(currentUrl) && !abandonedObjectsByUrl.containsKey(url))
                .toList();
    }

    List<String> listAbandonedUrls() {
        return List.copyOf(abandonedObjectsByUrl.keySet());
    }

    void abandonCurrent() {
        abandonedObjectsByUrl.put(currentUrl, Map.copyOf(getCurrentStore().getObjects()));
    }

    boolean isCurrentAbandoned() {
        return abandonedObjectsByUrl.containsKey(currentUrl);
    }

    void requireAbandonedUnchanged() {
        abandonedObjectsByUrl.forEach((url, expectedObjects) ->
                requireUnchanged(getStore(url), expectedObjects, "an abandoned store is unchanged"));
    }

    static void requireUnchanged(SimulatedArchive store, Map<String, byte[]> expectedObjects, String promise) {
        var changedKeys = new TreeSet<>(expectedObjects.keySet());
        changedKeys.addAll(store.getObjects().keySet());
        changedKeys.removeIf(key ->
                Arrays.equals(expectedObjects.get(key), store.getObjects().get(key)));
        PromiseViolation.require(changedKeys.isEmpty(), promise, () -> "changedKeys=" + changedKeys);
    }
}
