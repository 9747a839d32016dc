package com.hexmoor.server.gateway;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.wire.MessageType;
import com.hexmoor.server.wire.ResultStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads balances through a relay, which executes all items of a message at one position. A slow read is repeated on
 * the next relay, and the first attempt whose items all have one position is the answer.
 */
final class BalanceReads {
    /** An item's token is its attempt's number and then its index. */
    private static final int INDEX_BITS = 14;

    private static final long MAX_HEDGE_NANOS = 1_000_000_000;
    private static final long HEDGE_NANOS_PER_ITEM = 5000;
    private static final long MAX_RELAY_QUEUED_BYTES = 4 << 20;

    /** How long reads stay with a relay that answered before the gateway's own zone did. */
    private static final long PREFERENCE_NANOS = 5_000_000_000L;

    private static final class Read {
        final PendingCall call;
        final List<Request.AccountKey> accounts;
        final long minPosition;
        final ArrayDeque<Attempt> attempts = new ArrayDeque<>(2);
        int attemptCount;
        Timers.@Nullable Timer hedgeTimer;

        Read(PendingCall call, List<Request.AccountKey> accounts, long minPosition) {
            this.call = call;
            this.accounts = accounts;
            this.minPosition = minPosition;
        }
    }

    private static final class Attempt {
        final Read read;
        final long number;
        final int relayIndex;
        final long startNanos;
        final Reply.Account[] items;
        int itemCount;
        long position;

        Attempt(Read read, long number, int relayIndex, long startNanos) {
            this.read = read;
            this.number = number;
            this.relayIndex = relayIndex;
            this.startNanos = startNanos;
            items = new Reply.Account[read.accounts.size()];
        }
    }

    private final NodeRuntime runtime;
    private final GatewaySettings settings;
    private final RelayViews relayViews;
    private final Timers timers;
    private final Tick tick;
    private final int relayCount;
    private final int ownRelayIndex;
    private final Long2ObjectHashMap<Attempt> attempts = new Long2ObjectHashMap<>();
    private final List<Attempt> unsentAttempts = new ArrayList<>();
    private final ByteWriter out = new ByteWriter();
    private long lastAttemptNumber;
    private long hedgeCount;
    private long smoothedLatencyNanos;
    private int preferredRelayIndex;
    private long preferenceEndNanos;

    BalanceReads(NodeRuntime runtime, GatewaySettings settings, RelayViews relayViews, Timers timers) {
        this.runtime = runtime;
        this.settings = settings;
        this.relayViews = relayViews;
        this.timers = timers;
        tick = new Tick(settings.tickNanos(), this::sendAttempts);
        List<Integer> relayZones =
                relayViews.getRelays().stream().map(NodeConfig::zone).toList();
        relayCount = relayZones.size();
        ownRelayIndex = Math.max(0, relayZones.indexOf(runtime.getSelf().zone()));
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
        startAttempt(read, runtime.getNanoTime() < preferenceEndNanos ? preferredRelayIndex : ownRelayIndex);
    }

    void onBalance(long token, long position, int state, long balance, long overdraftLimit) {
        Attempt attempt = attempts.get(token >>> INDEX_BITS);
        int index = (int) token & ((1 << INDEX_BITS) - 1);
        if (attempt == null || attempt.items[index] != null) {
            return;
        }
        Read read = attempt.read;
        if (state == ResultStream.STATE_RETRY
                || position < read.minPosition
                || (attempt.itemCount > 0 && position != attempt.position)) {
            abandonAttempt(attempt);
            return;
        }
        attempt.position = position;
        attempt.items[index] = new Reply.Account(read.accounts.get(index).account(), balance, overdraftLimit, state);
        if (++attempt.itemCount == attempt.items.length) {
            finishRead(attempt);
        }
    }

    long doWork(long nowNanos) {
        return tick.flushIfDue(!unsentAttempts.isEmpty(), nowNanos);
    }

    private void startAttempt(Read read, int firstChoice) {
        if (failIfUnavailable(read)) {
            return;
        }
        long nowNanos = runtime.getNanoTime();
        var attempt = new Attempt(read, ++lastAttemptNumber, chooseRelay(firstChoice), nowNanos);
        if (read.attempts.size() == relayCount) {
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
        read.hedgeTimer = timers.scheduleAt(nowNanos + delayNanos, () -> startAttempt(read, attempt.relayIndex + 1));
    }

    private long getBacklogAllowanceNanos(Read read) {
        long allowanceNanos = 0;
        for (Request.AccountKey key : read.accounts) {
            allowanceNanos = Math.max(allowanceNanos, relayViews.getBacklogAllowanceNanos(key.ledger()));
        }
        return allowanceNanos;
    }

    private boolean failIfUnavailable(Read read) {
        for (Request.AccountKey key : read.accounts) {
            if (relayViews.findLiveNodes(key.ledger()).isEmpty()) {
                String code = runtime.getCluster().ledgers().get(key.ledger());
                read.call.sendFailure(ErrorCode.LEDGER_UNAVAILABLE, "ledger " + code + " has no live replica");
                return true;
            }
        }
        return false;
    }

    private int chooseRelay(int firstChoice) {
        for (int step = 0; step < relayCount; step++) {
            if (relayViews.isReporting((firstChoice + step) % relayCount)) {
                return (firstChoice + step) % relayCount;
            }
        }
        return firstChoice % relayCount;
    }

    /** Repeats the read at once until every relay has been tried; after that, the hedge timer paces it. */
    private void abandonAttempt(Attempt attempt) {
        Read read = attempt.read;
        attempts.remove(attempt.number);
        read.attempts.remove(attempt);
        if (read.attempts.isEmpty() && read.attemptCount < relayCount) {
            timers.cancelTimer(read.hedgeTimer);
            startAttempt(read, attempt.relayIndex + 1);
        }
    }

    private void finishRead(Attempt attempt) {
        long nowNanos = runtime.getNanoTime();
        // Clamped, so that a read that waited for an undecided transfer does not delay the hedges of the others.
        long sampleNanos =
                Math.min(nowNanos - attempt.startNanos, 2 * Math.max(smoothedLatencyNanos, settings.readHedgeNanos()));
        smoothedLatencyNanos += (sampleNanos - smoothedLatencyNanos) / 16;
        if (attempt.read.attemptCount > 1) {
            preferredRelayIndex = attempt.relayIndex;
            preferenceEndNanos = nowNanos + PREFERENCE_NANOS;
        }
        attempt.read.call.sendReply(new Reply.Balances(attempt.position, Arrays.asList(attempt.items)));
    }

    /** Sends each relay one message, whose position satisfies all the reads in it. */
    private void sendAttempts() {
        for (int relayIndex = 0; relayIndex < relayCount; relayIndex++) {
            long minPosition = -1;
            for (Attempt attempt : unsentAttempts) {
                if (attempt.relayIndex == relayIndex) {
                    minPosition = Math.max(minPosition, attempt.read.minPosition);
                }
            }
            if (minPosition >= 0 && relayViews.getLink(relayIndex).getQueuedBytes() < MAX_RELAY_QUEUED_BYTES) {
                sendMessage(relayIndex, minPosition);
            }
        }
        unsentAttempts.clear();
    }

    private void sendMessage(int relayIndex, long minPosition) {
        out.clear().writeByte(MessageType.READ_BALANCES).writeVarint(minPosition);
        for (Attempt attempt : unsentAttempts) {
            if (attempt.relayIndex == relayIndex) {
                long token = attempt.number << INDEX_BITS;
                for (Request.AccountKey key : attempt.read.accounts) {
                    out.writeVarint(token++).writeVarint(key.ledger()).writeVarint(key.account());
                }
            }
        }
        relayViews.getLink(relayIndex).send(out);
    }
}
