package com.hexmoor.server.gateway.sequencing;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.messages.TokenUpdates;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.schema.CheckTokens;
import com.hexmoor.server.schema.TokenTableUpdate;
import com.hexmoor.server.schema.TokenVersion;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's copy of the token table, and the time at which it was last known to be current. The leader pushes each
 * change; followers answer periodic checks, so a revocation also reaches a gateway that is cut off from the leader.
 */
final class TokenCache {
    /** The answers also show a gateway whether it is slow, for which it needs several a second. */
    private static final long CHECK_INTERVAL_NANOS = 200_000_000;

    /** A time before any bound on the table's age, whose subtraction cannot overflow. */
    private static final long NEVER_CONFIRMED = Long.MIN_VALUE / 2;

    private static final int RETAINED_TABLE_COUNT = 64;

    /** The latest tables by checksum. A sequencer's update can start from any, because another's may have overtaken it. */
    private final SequencedMap<Long, TokenTable> recentTables = new LinkedHashMap<>();

    private final Consumer<TokenTable> onChanged;
    private @Nullable TokenTable table;
    private long confirmedNanos = NEVER_CONFIRMED;
    private long answeredNanos = NEVER_CONFIRMED;
    private long nextCheckNanos;
    private long leaderVersion;

    TokenCache(Consumer<TokenTable> onChanged) {
        this.onChanged = onChanged;
    }

    @Nullable
    TokenTable getTable() {
        return table;
    }

    long getAnsweredNanos() {
        return answeredNanos;
    }

    long getConfirmedNanos() {
        return confirmedNanos;
    }

    long getChecksum() {
        return table == null ? 0 : table.getChecksum();
    }

    /** Returns false if the update starts from an unknown table. The leader's later messages are then unusable. */
    boolean onLeaderUpdate(TokenTableUpdate update) {
        TokenTable leaderTable = applyUpdate(update);
        if (leaderTable != null) {
            onLeaderTable(leaderTable);
        }
        return leaderTable != null;
    }

    /** Adopts the leader's table. It can be older after a restore. One that a follower's answer overtook is ignored. */
    private void onLeaderTable(TokenTable leaderTable) {
        boolean wasOvertaken = leaderTable.getVersion() >= leaderVersion && leaderTable.getVersion() < getVersion();
        leaderVersion = leaderTable.getVersion();
        if (wasOvertaken) {
            return;
        }
        if (table == null || leaderTable.getVersion() < table.getVersion()) {
            confirmedNanos = NEVER_CONFIRMED;
            nextCheckNanos = 0;
        }
        setTable(leaderTable);
    }

    /** A confirmation counts from when its check was sent, so an answer that waited out a pause extends nothing. */
    void onTokenVersion(TokenVersion reply) {
        long checkNanos = reply.getCheckNanos();
        long version = reply.getTableVersion();
        answeredNanos = Math.max(answeredNanos, checkNanos);
        TokenTable newer = version > getVersion() && reply.hasUpdate() ? applyUpdate(reply.getUpdate()) : null;
        if (newer != null) {
            setTable(newer);
        }
        if (reply.hasTableVersion() && version <= getVersion()) {
            confirmedNanos = Math.max(confirmedNanos, checkNanos);
        }
    }

    void sendChecksIfDue(Collection<Link> sequencerLinks, long nowNanos) {
        if (table == null || nowNanos < nextCheckNanos) {
            return;
        }
        nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
        ByteWriter check = SchemaMessages.encodeMessage(CheckTokens.newBuilder()
                .setCheckNanos(nowNanos)
                .setTableVersion(getVersion())
                .setTableChecksum(getChecksum())
                .build());
        sequencerLinks.forEach(link -> link.send(check));
    }

    private @Nullable TokenTable applyUpdate(TokenTableUpdate update) {
        TokenTable updated = TokenUpdates.applyUpdate(update, recentTables);
        if (updated != null) {
            if (update.hasTable()) {
                // Older tables share no memory with this one, so few are kept.
                retainTables(2);
            }
            recentTables.putLast(updated.getChecksum(), updated);
            retainTables(RETAINED_TABLE_COUNT);
        }
        return updated;
    }

    /** Keeps the count latest tables, and the current one. */
    private void retainTables(int count) {
        while (recentTables.size() > count) {
            recentTables.pollFirstEntry();
        }
        if (table != null) {
            recentTables.putIfAbsent(table.getChecksum(), table);
        }
    }

    private long getVersion() {
        return table == null ? -1 : table.getVersion();
    }

    private void setTable(TokenTable newTable) {
        table = newTable;
        onChanged.accept(newTable);
    }
}
