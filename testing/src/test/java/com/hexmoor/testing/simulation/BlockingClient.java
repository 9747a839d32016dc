package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.ApprovalMapper;
import com.hexmoor.protocol.model.ApprovalTerms;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.server.cluster.Role;
import java.util.ArrayList;
import java.util.List;

/** Makes one attempt at each call through the first gateway, and runs the simulation until it is answered. It records no history. */
record BlockingClient(SimulationContext context, String secret) {
    private static final int TIMEOUT_MILLIS = 5000;

    Reply sendRequest(Request request) {
        var replies = new ArrayList<Reply>();
        openConnection().sendRequest(request, TIMEOUT_MILLIS, replies::add);
        context.requireProgress("a request is answered", 10 * SECOND, () -> !replies.isEmpty(), request::toString);
        return replies.getFirst();
    }

    Result submitOperation(LedgerOperation operation) {
        var results = new ArrayList<Result>();
        openConnection().submitItems(List.of(new Connection.Item(operation, results::add)), TIMEOUT_MILLIS);
        context.requireProgress("an operation is answered", 10 * SECOND, () -> !results.isEmpty(), operation::toString);
        return results.getFirst();
    }

    String createApproval(ApprovalTerms terms) {
        var request = new Request.CreateApproval(ApprovalMapper.createTerms(terms, context.getLedgers()));
        return ((Reply.Approval) sendRequest(request)).approval();
    }

    private Connection openConnection() {
        int gateway = context.getCluster()
                .getConfig()
                .findNodes(Role.GATEWAY)
                .getFirst()
                .index();
        return new FrameConnection(context, gateway, secret);
    }
}
