package com.hexmoor.cli.bench;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.client.OperationBatch;
import com.hexmoor.client.ResultListener;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the connections for one {@link LoadDriver}'s calls. Only that driver's thread calls it. */
interface Sender {
    /** listener will get the result of transfer with tag. It is the same for all transfers of a tick. */
    void addTransfer(Operation transfer, long tag, ResultListener listener);

    /** Sends the transfers that were added, and returns whether others still wait for a later call. */
    boolean sendTransfers();

    HexmoorClient getReadConnection(Request.AccountKey account);

    /** Sends each tick's transfers as one batch, and its reads, on the next of connections. */
    static Sender createRotating(List<HexmoorClient> connections) {
        return new Sender() {
            private final OperationBatch batch = new OperationBatch();
            private @Nullable ResultListener batchListener;
            private int connectionIndex = connections.size() - 1;

            @Override
            public void addTransfer(Operation transfer, long tag, ResultListener listener) {
                batch.add(transfer, tag);
                batchListener = listener;
            }

            @Override
            public boolean sendTransfers() {
                connectionIndex = (connectionIndex + 1) % connections.size();
                if (batchListener != null) {
                    connections.get(connectionIndex).submitBatch(batch, batchListener);
                    batch.clear();
                    batchListener = null;
                }
                return false;
            }

            @Override
            public HexmoorClient getReadConnection(Request.AccountKey account) {
                return connections.get(connectionIndex);
            }
        };
    }
}
