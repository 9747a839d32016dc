package com.hexmoor.server.query;

import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.storage.history.HistoryScanner;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs background readers once the history's files hold the decided operations that they need. */
final class DecidedHistory {
    private final ReplicaView view;
    private long writtenPosition;

    DecidedHistory(ReplicaView view) {
        this.view = view;
    }

    /** position must not exceed the replica's decided position. */
    <T> void scan(long position, BackgroundQueue queue, Function<HistoryScanner, T> reader, Consumer<T> onRead) {
        if (position <= writtenPosition) {
            view.getHistory().scan(queue, reader, onRead);
            return;
        }
        long decidedPosition = view.getDecidedPosition();
        view.getHistory().flush(() -> {
            writtenPosition = Math.max(writtenPosition, decidedPosition);
            view.getHistory().scan(queue, reader, onRead);
        });
    }
}
