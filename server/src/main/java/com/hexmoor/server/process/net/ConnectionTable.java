package com.hexmoor.server.process.net;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the accepted connections without letting anyone lock others out. At the limit a new connection replaces the
 * oldest anonymous one, and an authenticated one takes a slot of the owner that has the most. Thread-safe.
 */
public final class ConnectionTable {
    /** The owner of a connection that has not authenticated. No principal or node has this name. */
    public static final String ANONYMOUS = "";

    /** The user event that asks a channel to close once it has sent its pending responses. */
    public static final Object DRAIN_EVENT = new Object();

    private static final AttributeKey<Slot> SLOT = AttributeKey.valueOf(ConnectionTable.class, "slot");

    /** One in this many slots is kept for connections that have yet to authenticate. */
    private static final int ANONYMOUS_DIVISOR = 16;

    private final int maxCount;
    private final int maxOwnedCount;
    private final int maxAnonymousCount;
    private final SequencedSet<Slot> anonymousSlots = new LinkedHashSet<>();
    private final Map<String, SequencedSet<Slot>> slotsByOwner = new HashMap<>();
    private int ownedCount;
    private boolean isDraining;

    public ConnectionTable(int maxCount) {
        this(maxCount, maxCount);
    }

    ConnectionTable(int maxCount, int maxAnonymousCount) {
        this.maxAnonymousCount = maxAnonymousCount;
        this.maxCount = maxCount;
        maxOwnedCount = maxCount - Math.ceilDiv(maxCount, ANONYMOUS_DIVISOR);
    }

    /** Assigns an accepted channel to owner. It stays anonymous if the table is full and owner has its share. */
    public static void setOwner(Channel channel, String owner) {
        channel.attr(SLOT).get().setOwner(owner);
    }

    /** Refuses new connections, sends {@link #DRAIN_EVENT} to the others, and completes when they have closed. */
    public CompletableFuture<Void> drainConnections() {
        return CompletableFuture.allOf(
                startDraining().stream().map(ConnectionTable::drainChannel).toArray(CompletableFuture<?>[]::new));
    }

    private synchronized List<Channel> startDraining() {
        isDraining = true;
        return Stream.concat(
                        anonymousSlots.stream(), slotsByOwner.values().stream().flatMap(Set::stream))
                .map(slot -> slot.channel)
                .toList();
    }

    private static CompletableFuture<Void> drainChannel(Channel channel) {
        var closed = new CompletableFuture<Void>();
        channel.closeFuture().addListener(_ -> closed.complete(null));
        channel.eventLoop().execute(() -> channel.pipeline().fireUserEventTriggered(DRAIN_EVENT));
        return closed;
    }

    /** Adds channel as anonymous, and returns the channel that the caller must close to stay within the limit. */
    synchronized @Nullable Channel addChannel(Channel channel) {
        if (isDraining) {
            channel.eventLoop().execute(channel::close);
        }
        boolean hasRoom = ownedCount + anonymousSlots.size() < maxCount && anonymousSlots.size() < maxAnonymousCount;
        Channel replaced = hasRoom ? null : evictSlot(anonymousSlots.getFirst());
        var slot = new Slot(channel);
        anonymousSlots.add(slot);
        channel.attr(SLOT).set(slot);
        channel.closeFuture().addListener(_ -> evictSlot(slot));
        return replaced;
    }

    /** Returns the channel that lost its slot to this one, if any. */
    private synchronized @Nullable Channel assignSlot(Slot slot, String owner) {
        if (slot.owner == null) {
            return null;
        }
        Channel replaced = null;
        if (ANONYMOUS.equals(slot.owner) && ownedCount >= maxOwnedCount) {
            SequencedSet<Slot> own = slotsByOwner.get(owner);
            int newCount = own == null ? 1 : own.size() + 1;
            var largest = slotsByOwner.values().stream().max(Comparator.comparingInt(Set::size));
            if (largest.isEmpty() || largest.get().size() <= newCount) {
                return null;
            }
            replaced = evictSlot(largest.get().getFirst());
        }
        evictSlot(slot);
        slot.owner = owner;
        if (ANONYMOUS.equals(owner)) {
            anonymousSlots.add(slot);
        } else {
            slotsByOwner.computeIfAbsent(owner, _ -> new LinkedHashSet<>()).add(slot);
            ownedCount++;
        }
        return replaced;
    }

    private synchronized Channel evictSlot(Slot slot) {
        SequencedSet<Slot> owned = slotsByOwner.get(slot.owner);
        if (owned == null) {
            anonymousSlots.remove(slot);
        } else {
            ownedCount--;
            owned.remove(slot);
            if (owned.isEmpty()) {
                slotsByOwner.remove(slot.owner);
            }
        }
        slot.owner = null;
        return slot.channel;
    }

    private final class Slot {
        final Channel channel;

        /** Null once the slot has left the table. */
        volatile @Nullable String owner = ANONYMOUS;

        Slot(Channel channel) {
            this.channel = channel;
        }

        void setOwner(String newOwner) {
            Channel replaced = newOwner.equals(owner) ? null : assignSlot(this, newOwner);
            if (replaced != null) {
                replaced.close();
            }
        }
    }
}
