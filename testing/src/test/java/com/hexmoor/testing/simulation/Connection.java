package com.hexmoor.testing.simulation;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Result;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client's way to the gateways. Each call gets exactly one callback, with null if no answer came. */
public interface Connection {
    /** An operation and the receiver of its result. */
    record Item(LedgerOperation operation, Consumer<@Nullable Result> onResult) {}

    void submitItems(List<Item> batch, int timeoutMillis);

    void sendRequest(Request request, int timeoutMillis, Consumer<@Nullable Reply> onReply);

    boolean isOpen();

    void close();
}
