package com.hexmoor.server.process.tls;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.process.EventLog;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The TLS contexts of a node's latest usable key files. Open connections keep their keys. One thread reloads, and any reads. */
public final class TlsReloader {
    private final Supplier<NodeKeys> readKeys;
    private final Settings settings;
    private final EventLog log;
    private volatile TlsContexts contexts;
    /** The last logged failure, which is not logged again. */
    private @Nullable String problem;

    public TlsReloader(ClusterFiles files, ClusterConfig cluster, NodeConfig self, EventLog log) throws SSLException {
        this.log = log;
        readKeys = () -> NodeKeys.read(files, cluster, self);
        settings = cluster.settings();
        contexts = TlsContexts.create(readKeys.get(), settings);
    }

    public TlsContexts getContexts() {
        return contexts;
    }

    /** Reads the files, and keeps the previous contexts if they are unusable. It blocks. */
    public void reloadKeys() {
        try {
            TlsContexts reloaded = contexts.replaceKeys(readKeys.get(), settings);
            if (!reloaded.equals(contexts)) {
                contexts = reloaded;
                log.log(
                        Level.INFO,
                        "keys_reloaded",
                        "fingerprint",
                        reloaded.keys().computeFingerprint());
            }
            problem = null;
        } catch (SSLException | IllegalArgumentException | UncheckedIOException e) {
            if (!e.toString().equals(problem)) {
                problem = e.toString();
                log.log(Level.WARNING, "keys_ignored", "cause", e.getMessage());
            }
        }
    }
}
