package com.hexmoor.testing.history;

import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.LogEntry;
import java.util.List;

/** Checks a recorded client history, from the simulator or from real processes, against the published order. */
public final class HistoryChecker {
    private HistoryChecker() {}

    /**
     * Throws {@link PromiseViolation} for the first broken promise.
     *
     * @param history every submission that the cluster has ever received, and any reads
     * @param log the published order from position 1, read after the last call in history had returned
     */
    public static void checkHistory(LedgerCodes ledgers, ClientHistory history, List<LogEntry> log) {
        var serial = new SerialHistory(ledgers, log);
        new SubmissionChecker(serial, history).checkSubmissions();
        log.forEach(history.getAuthorizations()::checkEntry);
        history.getReads().forEach(new ReadChecker(serial)::checkRead);
        history.getEventStreams()
                .forEach(stream -> stream.checkEvents(log.stream()
                        .map(entry ->
                                entry.principal().equals(stream.getReader().principal())
                                                && !stream.getReader().scope().isEmpty()
                                        ? history.getAuthorizations().createSubmittersView(entry)
                                        : entry)
                        .iterator()));
    }
}
