package com.hexmoor.server.gateway;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.MessageFragments;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.wire.HeapCredit;
import com.hexmoor.server.wire.MessageType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Asks the replicas whether the operations on a saturated ledger or account would wait, so that admission refuses only those.
 * Every ledger of an operation must answer, which also shows that none of them has just been lost. All live replicas get the
 * request, so that each knows the debits that are about to be admitted, and the first answer counts.
 */
final class WaitProbes {
    /** How long a probe's answers are awaited and valid. Replicas reserve the cleared debits for at least as long. */
    private static final long VALIDITY_NANOS = 500_000_000;
    /** After this time a probe is repeated for which some ledger had no usable link. */
    private static final long UNSENT_RETRY_NANOS = 20_000_000;

    /** How long after its arrival an operation may wait for funds in flight. Later, those count as stalled. */
    private static final long MAX_HOLD_NANOS = 200_000_000;

    private static final long HELD_RETRY_NANOS = 20_000_000;

    private static final long MAX_QUEUED_BYTES = 1 << 20;
    private static final int MAX_REQUEST_COUNT = 16_384;
    private static final int RELEASE_PROTOCOL_VERSION = 4;

    /** The answers for the items of one frame, by item index. */
    final class Probe {
        private final BitSet probedItems = new BitSet();
        private final BitSet waitingItems = new BitSet();

        /** The items that would wait on some ledger if an operation in flight stalled. */
        private final BitSet uncertainItems = new BitSet();

        /** The items of which some ledger has no heap for that case. */
        private final BitSet strictItems = new BitSet();
        /** The ledgers that have yet to answer. */
        private final byte[] pendingCounts;

        private final long creditRenewalCount = admission.getCreditRenewalCount();

        private final long startNanos;
        private final long holdEndNanos;
        private long expiryNanos;

        /** Whether the frame needs a new probe, which inherits the answers of the remaining probedItems. */
        private boolean isPartlyReleased;

        private Probe(QueuedFrame frame, long nowNanos) {
            pendingCounts = new byte[frame.itemCount];
            startNanos = nowNanos;
            holdEndNanos = frame.arrivalNanos + MAX_HOLD_NANOS;
        }

        /** Returns whether only strictness refuses the item, so that it is probed again while operations in flight are decided. */
        private boolean isHeld(int itemIndex, long nowNanos) {
            return nowNanos < holdEndNanos && mayWait(itemIndex) && !waitingItems.get(itemIndex);
        }

        private boolean mayWait(int itemIndex) {
            return waitingItems.get(itemIndex) || (uncertainItems.get(itemIndex) && strictItems.get(itemIndex));
        }

        private boolean isClearedStrictly(int itemIndex) {
            return probedItems.get(itemIndex)
                    && pendingCounts[itemIndex] == 0
                    && !waitingItems.get(itemIndex)
                    && !uncertainItems.get(itemIndex);
        }

        /** A replica clears uncertain items only for one credit, because all of them may stall. */
        private boolean coversItem(int itemIndex, long nowNanos) {
            return nowNanos < expiryNanos
                    && probedItems.get(itemIndex)
                    && (nowNanos < startNanos + HELD_RETRY_NANOS || !isHeld(itemIndex, nowNanos))
                    && (!uncertainItems.get(itemIndex)
                            || mayWait(itemIndex)
                            || creditRenewalCount == admission.getCreditRenewalCount());
        }
    }

    /** The items of probe about which ledger is asked. */
    private static final class Request {
        final Probe probe;
        final int ledger;

        /** Empty after the first answer. */
        final BitSet items;

        int pendingAnswerCount;

        Request(Probe probe, int ledger, BitSet items, int pendingAnswerCount) {
            this.probe = probe;
            this.ledger = ledger;
            this.items = items;
            this.pendingAnswerCount = pendingAnswerCount;
        }
    }

    private record UnsentRequest(long id, BitSet items, ByteWriter message, List<Link> links) {}

    private record AccountKey(int ledger, long account) {}

    private record Debit(long idHigh, long idLow, AccountKey key) {}

    /** The debits of the item at index, and the accounts of its debits and conditions. */
    private record ItemChecks(int index, List<Debit> debits, List<AccountKey> accounts) {}

    private final NodeRuntime runtime;
    private final AdmissionControl admission;
    private final RelayViews relayViews;
    private final PeerLinks links;
    /** By id, oldest first. */
    private final LinkedHashMap<Long, Request> requests = new LinkedHashMap<>();

    /** By ledger. The replica that answers first may have more heap than one that has asked for strict probes. */
    private final Map<Integer, Long> strictEndNanos = new HashMap<>();

    private long lastRequestId;

    WaitProbes(NodeRuntime runtime, AdmissionControl admission, RelayViews relayViews) {
        this.runtime = runtime;
        this.admission = admission;
        this.relayViews = relayViews;
        links = new PeerLinks(runtime);
    }

    /** Returns whether it is known if the next item of frame would wait. */
    static boolean hasAnswer(QueuedFrame frame, long nowNanos) {
        Probe probe = frame.probe;
        return probe != null
                && probe.coversItem(frame.nextItemIndex, nowNanos)
                && !probe.isHeld(frame.nextItemIndex, nowNanos)
                && (probe.pendingCounts[frame.nextItemIndex] == 0 || probe.mayWait(frame.nextItemIndex));
    }

    /** Returns whether the next item of frame is known not to wait. */
    static boolean isCleared(QueuedFrame frame, long nowNanos) {
        Probe probe = frame.probe;
        return probe != null && hasAnswer(frame, nowNanos) && !probe.mayWait(frame.nextItemIndex);
    }

    /** Returns whether a probe has found that the item of frame at itemIndex may wait, so that it is held or refused. */
    static boolean predictsWait(QueuedFrame frame, int itemIndex) {
        return frame.probe != null && frame.probe.mayWait(itemIndex);
    }

    /** Unless a probe covers the next item of connection, probes its frame and each later one that has no valid probe. */
    void startProbes(ClientConnection connection, RetryFilter.ItemDecoder decoder, long nowNanos) {
        QueuedFrame first = connection.queuedFrames.getFirst();
        if (first.probe != null && first.probe.coversItem(first.nextItemIndex, nowNanos)) {
            return;
        }
        if (first.probe != null && first.probe.isHeld(first.nextItemIndex, nowNanos)) {
            releaseCompetingDebits(connection, decoder);
        } else if (first.probe != null && !first.probe.isPartlyReleased) {
            first.probe = null;
        }
        while (!requests.isEmpty() && nowNanos >= requests.firstEntry().getValue().probe.expiryNanos) {
            requests.pollFirstEntry();
        }
        for (QueuedFrame frame : connection.queuedFrames) {
            boolean needsProbe =
                    frame.probe == null || frame.probe.isPartlyReleased || nowNanos >= frame.probe.expiryNanos;
            if (requests.size() >= MAX_REQUEST_COUNT
                    || (needsProbe && !probeFrame(connection, frame, decoder, nowNanos))) {
                return;
            }
        }
    }

    /** Handles a WAITS message after its type byte. */
    void onWaits(ByteReader message) {
        long requestId = message.readVarint();
        Request request = requests.get(requestId);
        if (request == null) {
            return;
        }
        if (--request.pendingAnswerCount == 0) {
            requests.remove(requestId);
        }
        BitSet waitingItems = BitSet.valueOf(message.readSizedBytes());
        // A replica of an earlier build omits the other fields.
        BitSet uncertainItems = message.hasRemaining() ? BitSet.valueOf(message.readSizedBytes()) : new BitSet();
        long nowNanos = runtime.getNanoTime();
        if (message.hasRemaining() && message.readBoolean()) {
            strictEndNanos.put(request.ledger, nowNanos + VALIDITY_NANOS);
        }
        if (!request.items.isEmpty()) {
            Probe probe = request.probe;
            probe.waitingItems.or(waitingItems);
            probe.uncertainItems.or(uncertainItems);
            if (nowNanos < strictEndNanos.getOrDefault(request.ledger, Long.MIN_VALUE)) {
                probe.strictItems.or(request.items);
            }
            request.items.stream().forEach(itemIndex -> probe.pendingCounts[itemIndex]--);
            request.items.clear();
        }
    }

    /**
     * Ends the reservations of the items of connection that must be probed again, and invalidates their answers. They are in the
     * first frame, and in each later one with a debit on an account whose funds an earlier such item needs. A debit must not count
     * against an item that is admitted before it.
     *
     * <p>A strictly cleared item without a debit or condition on such an account keeps its answer and its reservations. A replica
     * can release only a limited number of debits, and another probe would reserve the others twice.
     */
    private void releaseCompetingDebits(ClientConnection connection, RetryFilter.ItemDecoder decoder) {
        var reprobedAccounts = new HashSet<AccountKey>();
        var messagesByLedger = new TreeMap<Integer, ByteWriter>();
        for (QueuedFrame frame : connection.queuedFrames) {
            Probe probe = frame.probe;
            if (probe == null) {
                continue;
            }
            List<ItemChecks> items = decodeChecks(connection, frame, decoder);
            if (!frame.equals(connection.queuedFrames.getFirst())
                    && items.stream()
                            .flatMap(item -> item.debits.stream())
                            .noneMatch(debit -> reprobedAccounts.contains(debit.key))) {
                continue;
            }
            probe.isPartlyReleased = true;
            for (ItemChecks item : items) {
                if (probe.isClearedStrictly(item.index)
                        && item.accounts.stream().noneMatch(reprobedAccounts::contains)) {
                    continue;
                }
                probe.probedItems.clear(item.index);
                reprobedAccounts.addAll(item.accounts);
                for (Debit debit : item.debits) {
                    messagesByLedger
                            .computeIfAbsent(
                                    debit.key.ledger,
                                    ledger -> new ByteWriter()
                                            .writeByte(MessageType.RELEASE_DEBITS)
                                            .writeVarint(ledger))
                            .writeLong(debit.idHigh)
                            .writeLong(debit.idLow)
                            .writeLong(debit.key.account);
                }
            }
        }
        messagesByLedger.forEach((ledger, message) -> findUsableLinks(ledger, RELEASE_PROTOCOL_VERSION)
                .forEach(link -> MessageFragments.sendMessage(link, message)));
    }

    /** Returns the checks of the items of frame from its next one. */
    private static List<ItemChecks> decodeChecks(
            ClientConnection connection, QueuedFrame frame, RetryFilter.ItemDecoder decoder) {
        var checks = new ArrayList<ItemChecks>();
        ByteReader items = frame.createItemReader();
        for (int itemIndex = frame.nextItemIndex; itemIndex < frame.itemCount; itemIndex++) {
            checks.add(new ItemChecks(itemIndex, new ArrayList<>(), new ArrayList<>()));
            Operation operation = decoder.decodeItem(items.readSection(), connection.getToken());
            if (operation != null && operation.type == Operation.TRANSFER) {
                collectChecks(operation, checks.getLast());
            }
        }
        return checks;
    }

    private static void collectChecks(Operation transfer, ItemChecks checks) {
        for (int leg = 0; leg < transfer.legCount; leg++) {
            if (transfer.legAmounts[leg] < 0) {
                var key = new AccountKey(transfer.legLedgers[leg], transfer.legAccounts[leg]);
                checks.debits.add(new Debit(transfer.idHigh, transfer.idLow, key));
                checks.accounts.add(key);
            }
        }
        for (int index = 0; index < transfer.conditionCount; index++) {
            checks.accounts.add(new AccountKey(transfer.conditionLedgers[index], transfer.conditionAccounts[index]));
        }
    }

    /** Returns whether the requests were sent. */
    private boolean probeFrame(
            ClientConnection connection, QueuedFrame frame, RetryFilter.ItemDecoder decoder, long nowNanos) {
        var probe = new Probe(frame, nowNanos);
        long maxExpiryNanos = Long.MAX_VALUE;
        Probe previous = frame.probe;
        if (previous != null
                && previous.isPartlyReleased
                && nowNanos < previous.expiryNanos
                && previous.probedItems.length() > frame.nextItemIndex) {
            probe.probedItems.or(previous.probedItems);
            // The reservations of the inherited items are not renewed.
            maxExpiryNanos = previous.expiryNanos;
        }
        frame.probe = probe;
        var requestsByLedger = new TreeMap<Integer, UnsentRequest>();
        ByteReader items = frame.createItemReader();
        for (int itemIndex = frame.nextItemIndex; itemIndex < frame.itemCount; itemIndex++) {
            int offset = items.getOffset();
            Operation operation = decoder.decodeItem(items.readSection(), connection.getToken());
            if (operation == null || probe.probedItems.get(itemIndex) || admission.findProbeCause(operation) == null) {
                continue;
            }
            probe.probedItems.set(itemIndex);
            probe.pendingCounts[itemIndex] = (byte) operation.participantCount;
            for (int index = 0; index < operation.participantCount; index++) {
                UnsentRequest request =
                        requestsByLedger.computeIfAbsent(operation.participants[index], this::createRequest);
                request.items.set(itemIndex);
                request.message.writeVarint(itemIndex).writeBytes(items.getArray(), offset, items.getOffset() - offset);
            }
        }
        // A probe that is about to be repeated must not reserve its debits on any ledger.
        boolean isSent = requestsByLedger.values().stream().noneMatch(request -> request.links.isEmpty());
        if (isSent) {
            requestsByLedger.forEach((ledger, request) -> {
                requests.put(request.id, new Request(probe, ledger, request.items, request.links.size()));
                request.links.forEach(link -> MessageFragments.sendMessage(link, request.message));
            });
        }
        probe.expiryNanos = Math.min(maxExpiryNanos, nowNanos + (isSent ? VALIDITY_NANOS : UNSENT_RETRY_NANOS));
        return isSent;
    }

    private UnsentRequest createRequest(int ledger) {
        var message = new ByteWriter()
                .writeByte(MessageType.PROBE_WAITS)
                .writeVarint(ledger)
                .writeVarint(++lastRequestId);
        return new UnsentRequest(
                lastRequestId, new BitSet(), message, findUsableLinks(ledger, HeapCredit.PROTOCOL_VERSION));
    }

    private List<Link> findUsableLinks(int ledger, int minProtocolVersion) {
        // A new link has its protocol version only after the peer's greeting.
        return relayViews.findLiveNodes(ledger).stream()
                .map(links::getLink)
                .filter(link -> link.isOpen()
                        && link.getQueuedBytes() <= MAX_QUEUED_BYTES
                        && runtime.getProtocolVersion(link) >= minProtocolVersion)
                .toList();
    }
}
