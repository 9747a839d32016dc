package com.hexmoor.testing.simulation;

import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.simulation.SimulatedArchive;
import java.util.Map;

/** Reads and replaces the manifests of a simulated store. */
final class StoredManifests {
    private StoredManifests() {}

    static Manifest readHead(Archive store) {
        return ManifestStore.findHead(store).manifest();
    }

    /** Returns whether key is a manifest or the hint. */
    static boolean isManifestKey(String key) {
        return key.startsWith("manifest");
    }

    /** Returns a modifiable view of the manifests and the hint. */
    static Map<String, byte[]> getObjects(SimulatedArchive store) {
        return store.getObjects().subMap("manifest", "manifesu");
    }

    static void replaceObjects(SimulatedArchive store, Map<String, byte[]> objects) {
        getObjects(store).clear();
        getObjects(store).putAll(objects);
    }
}
