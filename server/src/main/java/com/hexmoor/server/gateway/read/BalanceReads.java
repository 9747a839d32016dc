package com.hexmoor.server.gateway.read;

import static com.hexmoor.server.cluster.ClusterConfig.ZONE_COUNT;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.gateway.admission.RelayViews;
import com.hexmoor.server.gateway.admission.TickIntervals;
import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.gateway.common.Tick;
import com.hexmoor.server.gateway.common.Timers;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads balances through the relays of one zone. A relay executes all items of a message at one position. The parts of a
 * read that spans relays name a position that the log has yet to reach, so that the relays choose the same one. A slow
 * read is repeated in the next zone, and the first attempt whose items all have one position is the answer.
 */
public final class BalanceReads {
    /** An item's id is its attempt's number and then its index. */
    private static final int INDEX_BITS = 14;

    private static final long MAX_HEDGE_NANOS = 1_000_000_000;
    private static final long LIVENESS_CHECK_INTERVAL_NANOS = 100_000_000;
    private static final long HEDGE_NANOS_PER_ITEM = 5000;
    private static final long MAX_RELAY_QUEUED_BYTES = 4 << 20;

    // How far ahead of the log a read that spans relays aims. The lead doubles with each attempt.
    private static final long MIN_LEAD_NANOS = 3_000_000;
    private static final int MAX_LEAD_SHIFT = 5;
    private static final long RATE_PERIOD_NANOS = 50_000_000;

    private static final int MAX_ITEM_BYTES = 32;

    /** How long reads stay with a zone that answered before the gateway's own did. */
    private static final long PREFERENCE_NANOS = 5_000_000_000L;

    private static final class Read {
        final PendingCall call;
        final List<Request.AccountKey> accounts;
        final int[] ledgers;
        final long minPosition;
        final ArrayDeque<Attempt> attempts = new ArrayDeque<>(2);
        int attemptCount;
        Timers.@Nullable Timer hedgeTimer;

        Read(PendingCall call, List<Request.AccountKey> accounts, long minPosition) {
            this.call = call;
            this.accounts = accounts;
            this.minPosition = minPosition;
            ledgers = accounts.size() == 1
                    ? new int[] {accounts.getFirst().ledger()}
                    : accounts.stream()
                            .mapToInt(Request.AccountKey::ledger)
                            .distinct()
                            .toArray();
        }
    }

    private static final class Attempt {
        final Read read;
        final long number;
        final int zone;
        final long startNanos;
        final AccountRecord[] items;
        int itemCount;
        long position;

        Attempt(Read read, long number, int zone, long startNanos) {
            this.read = read;
            this.number = number;
            this.zone = zone;
            this.startNanos = startNanos;
            items = new AccountRecord[read.accounts.size()];
        }
    }

    private final NodeRuntime runtime;
    private final GatewaySettings settings;
    private final RelayViews relayViews;
    private final Timers timers;
    private final Tick tick;
    private final Long2ObjectHashMap<Attempt> attempts = new Long2ObjectHashMap<>();
    private final List<Attempt> unsentAttempts = new ArrayList<>();
    private final ByteWriter out = new ByteWriter();
    private long lastAttemptNumber;
    private long hedgeCount;
    private long smoothedLatencyNanos;
    private int preferredZone;
    private long preferenceEndNanos;

    public BalanceReads(
            NodeRuntime runtime, GatewaySettings settings, RelayViews relayViews, Timers timers, TickIntervals ticks) {
        this.runtime = runtime;
        this.settings = settings;
        this.relayViews = relayViews;
        this.timers = timers;
        tick = new Tick(ticks::findClusterTickEnd, this::sendAttempts);
        runtime.registerMetric("hexmoor_gateway_read_hedges_total", "Balance reads repeated", () -> hedgeCount);
    }

    /** Answers call with accounts at one position, at least the committed minPosition. */
    void startRead(PendingCall call, List<Request.AccountKey> accounts, long minPosition) {
        if (accounts.isEmpty()) {
            call.sendReply(new Reply.Balances(minPosition, List.of()));
            return;
        }
        var read = new Read(call, accounts, minPosition);
        call.addCleanup(() -> {
            timers.cancelTimer(read.hedgeTimer);
            read.attempts.forEach(attempt -> attempts.remove(attempt.number));
        });
        startAttempt(
                read,
                runtime.getNanoTime() < preferenceEndNanos
                        ? preferredZone
                        : runtime.getSelf().zone());
    }

    public void onBalance(long itemId, long position, AccountRecord account) {
        Attempt attempt = attempts.get(itemId >>> INDEX_BITS);
        int index = (int) itemId & ((1 << INDEX_BITS) - 1);
        if (attempt == null || attempt.items[index] != null) {
            return;
        }
        Read read = attempt.read;
        if (account.state() == ResultStream.STATE_RETRY
                || position < read.minPosition
                || (attempt.itemCount > 0 && position != attempt.position)) {
            abandonAttempt(attempt);
            return;
        }
        attempt.position = position;
        attempt.items[index] = account;
        if (++attempt.itemCount == attempt.items.length) {
            finishRead(attempt);
        }
    }

    public long doWork(long nowNanos) {
        return tick.flushIfDue(!unsentAttempts.isEmpty(), nowNanos);
    }

    private void startAttempt(Read read, int firstChoice) {
        if (failIfUnavailable(read)) {
            return;
        }
        long nowNanos = runtime.getNanoTime();
        var attempt = new Attempt(read, ++lastAttemptNumber, chooseZone(read, firstChoice), nowNanos);
        if (read.attempts.size() == ZONE_COUNT) {
            attempts.remove(read.attempts.removeFirst().number);
        }
        read.attempts.add(attempt);
        attempts.put(attempt.number, attempt);
        unsentAttempts.add(attempt);
        hedgeCount += read.attemptCount > 0 ? 1 : 0;
        // The delay follows the usual latency, so that hedging does not multiply the load of a slow cluster.
        long baseNanos = Math.max(settings.readHedgeNanos(), 2 * smoothedLatencyNanos)
                + HEDGE_NANOS_PER_ITEM * read.accounts.size();
        long delayNanos = Math.min(baseNanos << Math.min(read.attemptCount++, 10), MAX_HEDGE_NANOS)
                + getBacklogAllowanceNanos(read);
        scheduleHedge(attempt, nowNanos + delayNanos);
    }

    /** Repeats attempt at hedgeNanos, or earlier if its ledgers' live replicas change, as when a last copy's shadow starts. */
    private void scheduleHedge(Attempt attempt, long hedgeNanos) {
        Read read = attempt.read;
        long checkNanos = Math.min(hedgeNanos, runtime.getNanoTime() + LIVENESS_CHECK_INTERVAL_NANOS);
        List<Set<Integer>> liveNodes = checkNanos == hedgeNanos ? List.of() : listLiveNodes(read);
        read.hedgeTimer = timers.scheduleAt(checkNanos, () -> {
            if (checkNanos == hedgeNanos || !liveNodes.equals(listLiveNodes(read))) {
                startAttempt(read, attempt.zone + 1);
            } else {
                scheduleHedge(attempt, hedgeNanos);
            }
        });
    }

    private List<Set<Integer>> listLiveNodes(Read read) {
        return Arrays.stream(read.ledgers)
                .mapToObj(ledger -> Set.copyOf(relayViews.findLiveNodes(ledger)))
                .toList();
    }

    private long getBacklogAllowanceNanos(Read read) {
        long allowanceNanos = 0;
        for (int ledger : read.ledgers) {
            allowanceNanos = Math.max(allowanceNanos, relayViews.getBacklogAllowanceNanos(ledger));
        }
        return allowanceNanos;
    }

    private boolean failIfUnavailable(Read read) {
        for (int ledger : read.ledgers) {
            if (relayViews.findLiveNodes(ledger).isEmpty()) {
                String code = runtime.getCluster().ledgers().get(ledger);
                read.call.sendFailure(ErrorCode.LEDGER_UNAVAILABLE, "ledger " + code + " has no live replica");
                return true;
            }
        }
        return false;
    }

    /** Returns the first zone, from firstChoice on, in which the relays of all of read's ledgers are reporting. */
    private int chooseZone(Read read, int firstChoice) {
        for (int step = 0; step < ZONE_COUNT; step++) {
            int zone = (firstChoice + step) % ZONE_COUNT;
            boolean isReporting = true;
            for (int ledger : read.ledgers) {
                isReporting &= relayViews.isReporting(relayViews.chooseReadRelay(zone, ledger));
            }
            if (isReporting) {
                return zone;
            }
        }
        return firstChoice % ZONE_COUNT;
    }

    /** Repeats the read at once until every zone has been tried; after that, the hedge timer paces it. */
    private void abandonAttempt(Attempt attempt) {
        Read read = attempt.read;
        attempts.remove(attempt.number);
        read.attempts.remove(attempt);
        if (read.attempts.isEmpty() && read.attemptCount < ZONE_COUNT) {
            timers.cancelTimer(read.hedgeTimer);
            startAttempt(read, attempt.zone + 1);
        }
    }

    private void finishRead(Attempt attempt) {
        long nowNanos = runtime.getNanoTime();
        // Clamped, so that a read that waited for an undecided transfer does not delay the hedges of the others.
        long sampleNanos =
                Math.min(nowNanos - attempt.startNanos, 2 * Math.max(smoothedLatencyNanos, settings.readHedgeNanos()));
        smoothedLatencyNanos += (sampleNanos - smoothedLatencyNanos) / 16;
        if (attempt.read.attemptCount > 1) {
            preferredZone = attempt.zone;
            preferenceEndNanos = nowNanos + PREFERENCE_NANOS;
        }
        attempt.read.call.sendReply(new Reply.Balances(attempt.position, Arrays.asList(attempt.items)));
    }

    /** The reads that need one relay share a message to it. Each of the others has messages of its own. */
    private void sendAttempts() {
        var attemptsByRelay = new LinkedHashMap<RelayViews.Relay, List<Attempt>>();
        for (Attempt attempt : unsentAttempts) {
            List<RelayViews.Relay> relays = findRelays(attempt);
            if (relays.size() == 1) {
                attemptsByRelay
                        .computeIfAbsent(relays.getFirst(), _ -> new ArrayList<>())
                        .add(attempt);
            } else {
                long leadNanos = MIN_LEAD_NANOS << Math.min(attempt.read.attemptCount - 1, MAX_LEAD_SHIFT);
                long target =
                        relayViews.commitSamples.predictPosition(leadNanos, RATE_PERIOD_NANOS, runtime.getNanoTime());
                relays.forEach(relay -> sendItems(relay, List.of(attempt), Math.max(target, 1), 4 * leadNanos));
            }
        }
        attemptsByRelay.forEach((relay, relayAttempts) -> sendItems(relay, relayAttempts, 0, 0));
        unsentAttempts.clear();
    }

    private List<RelayViews.Relay> findRelays(Attempt attempt) {
        int[] ledgers = attempt.read.ledgers;
        return ledgers.length == 1
                ? List.of(relayViews.chooseReadRelay(attempt.zone, ledgers[0]))
                : Arrays.stream(ledgers)
                        .mapToObj(ledger -> relayViews.chooseReadRelay(attempt.zone, ledger))
                        .distinct()
                        .toList();
    }

    /** Sends relay its items of sentAttempts, for a position that satisfies all of them. */
    private void sendItems(RelayViews.Relay relay, List<Attempt> sentAttempts, long targetPosition, long maxWaitNanos) {
        Link link = relayViews.getLink(relay);
        if (link.getQueuedBytes() >= MAX_RELAY_QUEUED_BYTES) {
            return;
        }
        long minPosition = 0;
        for (Attempt attempt : sentAttempts) {
            minPosition = Math.max(minPosition, attempt.read.minPosition);
        }
        MessageType.READ_BALANCES.startMessage(out.clear()).writeVarint(minPosition);
        int headerBytes =
                out.writeVarint(targetPosition).writeVarint(maxWaitNanos).getLength();
        for (Attempt attempt : sentAttempts) {
            long itemId = attempt.number << INDEX_BITS;
            for (Request.AccountKey key : attempt.read.accounts) {
                if (out.getLength() + MAX_ITEM_BYTES > link.getMaxMessageBytes()) {
                    link.send(out);
                    out.truncate(headerBytes);
                }
                if (relayViews.chooseReadRelay(attempt.zone, key.ledger()).equals(relay)) {
                    out.writeVarint(itemId).writeVarint(key.ledger()).writeVarint(key.account());
                }
                itemId++;
            }
        }
        link.send(out);
    }
}
