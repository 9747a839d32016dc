package com.hexmoor.server.gateway.admission;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.SubmitFrame;
import com.hexmoor.server.gateway.connection.ClientConnection;
import com.hexmoor.server.gateway.connection.FrameProbe;
import com.hexmoor.server.gateway.connection.QueuedFrame;
import com.hexmoor.server.messages.MessageFragments;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.ReservationIds;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeMap;

/**
 * Asks the replicas whether the operations on a saturated ledger or account would wait, so that admission refuses only those.
 * Every ledger of an operation must answer, which also shows that none of them has just been lost. All live replicas get the
 * request, so that each knows the debits that are about to be admitted, and the first answer counts.
 */
public final class WaitProbes {
    /** How long a probe's answers are awaited and valid. Replicas reserve the cleared debits for at least as long. */
    private static final long VALIDITY_NANOS = 500_000_000;
    /** After this time a probe is repeated for which some ledger had no usable link. */
    private static final long UNSENT_RETRY_NANOS = 20_000_000;

    private static final long MAX_QUEUED_BYTES = 1 << 20;
    private static final int MAX_REQUEST_COUNT = 16_384;

    /** The items of probe about which one ledger is asked. */
    private static final class Request {
        final FrameProbe probe;

        /** Empty after the first answer. */
        final BitSet items;

        int pendingAnswerCount;

        Request(FrameProbe probe, BitSet items, int pendingAnswerCount) {
            this.probe = probe;

            this.items = items;
            this.pendingAnswerCount = pendingAnswerCount;
        }
    }

    private record UnsentRequest(long id, BitSet items, ByteWriter message, List<Link> links) {}

    private final AdmissionControl admission;
    private final RelayViews relayViews;
    private final PeerLinks links;
    /** By id, oldest first. */
    private final LinkedHashMap<Long, Request> requests = new LinkedHashMap<>();

    private long lastRequestId;

    public WaitProbes(NodeRuntime runtime, AdmissionControl admission, RelayViews relayViews) {

        this.admission = admission;
        this.relayViews = relayViews;
        links = new PeerLinks(runtime);
    }

    /** Returns whether it is known if the next item of frame would wait. */
    public boolean hasAnswer(QueuedFrame frame, long nowNanos) {
        FrameProbe probe = frame.probe;
        return probe != null
                && coversItem(probe, frame.nextItemIndex, nowNanos)
                && (probe.pendingCounts[frame.nextItemIndex] == 0 || probe.mayWait(frame.nextItemIndex));
    }

    /** Returns whether the next item of frame is known not to wait. */
    public boolean isCleared(QueuedFrame frame, long nowNanos) {
        FrameProbe probe = frame.probe;
        return probe != null && hasAnswer(frame, nowNanos) && !probe.mayWait(frame.nextItemIndex);
    }

    /** Returns whether a probe has found that the item of frame at itemIndex may wait, so that it is refused. */
    public static boolean predictsWait(QueuedFrame frame, int itemIndex) {
        return frame.probe != null && frame.probe.mayWait(itemIndex);
    }

    /** Unless a probe covers the next item of connection, probes its frame and each later one that has no valid probe. */
    public void startProbes(ClientConnection connection, QueuedFrame.ItemDecoder decoder, long nowNanos) {
        QueuedFrame first = connection.queuedFrames.getFirst();
        if (first.probe != null && coversItem(first.probe, first.nextItemIndex, nowNanos)) {
            return;
        }

        first.probe = null;
        while (!requests.isEmpty() && nowNanos >= requests.firstEntry().getValue().probe.expiryNanos) {
            requests.pollFirstEntry();
        }
        for (QueuedFrame frame : connection.queuedFrames) {
            boolean needsProbe = frame.probe == null || nowNanos >= frame.probe.expiryNanos;
            if (requests.size() >= MAX_REQUEST_COUNT
                    || (needsProbe && !probeFrame(connection, frame, decoder, nowNanos))) {
                return;
            }
        }
    }

    /** Handles a WAITS message after its type byte. */
    public void onWaits(ByteReader message) {
        long requestId = message.readVarint();
        Request request = requests.get(requestId);
        if (request == null) {
            return;
        }
        if (--request.pendingAnswerCount == 0) {
            requests.remove(requestId);
        }
        BitSet waitingItems = BitSet.valueOf(message.readSizedBytes());

        if (!request.items.isEmpty()) {
            FrameProbe probe = request.probe;
            probe.waitingItems.or(waitingItems);

            request.items.stream().forEach(itemIndex -> probe.pendingCounts[itemIndex]--);
            request.items.clear();
        }
    }

    /** Returns whether the requests were sent. */
    private boolean probeFrame(
            ClientConnection connection, QueuedFrame frame, QueuedFrame.ItemDecoder decoder, long nowNanos) {
        var probe = new FrameProbe(frame.itemCount);
        frame.probe = probe;
        var requestsByLedger = new TreeMap<Integer, UnsentRequest>();
        ByteReader items = frame.createItemReader();
        for (int itemIndex = frame.nextItemIndex; itemIndex < frame.itemCount; itemIndex++) {
            Operation operation = decoder.decodeItem(items.readSection(), connection.getToken());
            if (operation == null || admission.findProbeCause(operation) == null) {
                continue;
            }
            operation.idHigh = ReservationIds.computeHigh(connection.getToken().principalNumber(), operation.idHigh);
            probe.probedItems.set(itemIndex);
            probe.pendingCounts[itemIndex] = (byte) operation.participantCount;
            for (int index = 0; index < operation.participantCount; index++) {
                UnsentRequest request =
                        requestsByLedger.computeIfAbsent(operation.participants[index], this::createRequest);
                request.items.set(itemIndex);
                SubmitFrame.writeOperation(request.message.writeVarint(itemIndex), operation);
            }
        }
        // A probe that is about to be repeated must not reserve its debits on any ledger.
        boolean isSent = requestsByLedger.values().stream().noneMatch(request -> request.links.isEmpty());
        if (isSent) {
            requestsByLedger.values().forEach(request -> {
                requests.put(request.id, new Request(probe, request.items, request.links.size()));
                request.links.forEach(link -> MessageFragments.sendMessage(link, request.message));
            });
        }
        probe.expiryNanos = nowNanos + (isSent ? VALIDITY_NANOS : UNSENT_RETRY_NANOS);
        return isSent;
    }

    private UnsentRequest createRequest(int ledger) {
        var message = MessageType.PROBE_WAITS.startMessage().writeVarint(ledger).writeVarint(++lastRequestId);
        return new UnsentRequest(lastRequestId, new BitSet(), message, findUsableLinks(ledger));
    }

    private List<Link> findUsableLinks(int ledger) {
        return relayViews.findLiveNodes(ledger).stream()
                .map(links::getLink)
                .filter(link -> link.isOpen() && link.getQueuedBytes() <= MAX_QUEUED_BYTES)
                .toList();
    }

    private static boolean coversItem(FrameProbe probe, int itemIndex, long nowNanos) {
        return nowNanos < probe.expiryNanos && probe.probedItems.get(itemIndex);
    }
}
