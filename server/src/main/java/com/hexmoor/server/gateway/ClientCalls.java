package com.hexmoor.server.gateway;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.gateway.admission.ActivePrincipals;
import com.hexmoor.server.gateway.connection.ClientConnection;
import com.hexmoor.server.gateway.connection.ClientConnections;
import com.hexmoor.server.gateway.read.RequestHandler;
import com.hexmoor.server.gateway.submission.SubmissionQueues;
import com.hexmoor.server.runtime.NodeRuntime;

/** Routes the calls of authenticated clients, and notes that their principals are active. */
record ClientCalls(
        NodeRuntime runtime, SubmissionQueues submissions, RequestHandler requests, ActivePrincipals activePrincipals)
        implements ClientConnections.CallHandler {
    @Override
    public void onSubmit(ClientConnection connection, ByteReader frame) {
        recordActivity(connection);
        submissions.onSubmit(connection, frame);
    }

    @Override
    public void onRequest(ClientConnection connection, ByteReader frame) {
        recordActivity(connection);
        requests.onRequest(connection, frame);
    }

    @Override
    public void onResume(ClientConnection connection) {
        submissions.onResume(connection);
    }

    private void recordActivity(ClientConnection connection) {
        activePrincipals.onClientCall(connection.getToken().principalNumber(), runtime.getNanoTime());
    }
}
