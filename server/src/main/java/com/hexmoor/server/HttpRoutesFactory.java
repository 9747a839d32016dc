package com.hexmoor.server;

import com.hexmoor.server.config.ClusterConfig;
import com.hexmoor.server.http.HttpApi;
import com.hexmoor.server.process.ClientConnector;
import com.hexmoor.server.process.HttpRoutes;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.ScheduledExecutorService;

/** Plugs the HTTP API into a gateway's HTTP port. */
public final class HttpRoutesFactory {
    private HttpRoutesFactory() {}

    /** Called once for each I/O thread; the routes are used only on eventLoop, so they need no locks. */
    public static HttpRoutes createApiRoutes(
            ClusterConfig cluster, ClientConnector connector, ScheduledExecutorService eventLoop) {
        return new HttpApi(connector, (EventExecutor) eventLoop);
    }
}
