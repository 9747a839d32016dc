package com.hexmoor.server.sequencer;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.config.Role;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.sequencer.SessionTable.Placement;
import com.hexmoor.server.wire.Batch;
import com.hexmoor.server.wire.LogCursor;
import com.hexmoor.server.wire.MessageType;
import com.hexmoor.server.wire.Slice;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's connection to the sequencer group. It keeps a link to every sequencer and a new leader announces itself
 * on its link, so failover needs no timeout here, even when the old leader is only paused.
 *
 * <p>The embedding node forwards the messages for which {@link #isOwnMessage} holds, and calls {@link #doWork} at the
 * end of its own, which is when requests are sent. Callbacks run inside those two calls and may call this object.
 */
public final class SequencerClient {
    public static final int MAX_CHUNK_BYTES = 256 << 10;

    /** The result of a read-position request that no leader answered within two seconds. */
    public static final long NO_POSITION = -1;

    private static final long READ_TIMEOUT_NANOS = 2_000_000_000;
    private static final long READ_INTERVAL_NANOS = 1_000_000;
    private static final long LEADER_TIMEOUT_NANOS = 2_000_000_000;
    private static final int MAX_CHUNKS_IN_FLIGHT = 512;
    private static final long MAX_BYTES_IN_FLIGHT = 8 << 20;

    /** Receives what the leader reports. */
    public interface Listener {
        /** Reports a committed chunk: once for each sequence number, in ascending order. */
        void onChunkPlaced(long sequenceNumber, long firstPosition, long timeMillis);

        /** Reports a new {@link #getTokenTable()}. */
        void onTokenTableChanged(TokenTable table);
    }

    private record PendingChunk(Batch.Chunk chunk, BitSet ledgers, long appendNanos) {}

    private record PendingRead(long requestId, long startNanos, LongConsumer onPosition) {}

    private record PendingCommand(TokenCommand command, Consumer<@Nullable Token> onCommitted) {}

    private final NodeRuntime runtime;
    private final long session;
    private final Listener listener;
    private final PeerLinks peerLinks;
    private final List<NodeConfig> sequencers;
    private final @Nullable Link[] greetedLinks;
    private final ByteWriter out = new ByteWriter();
    private final int[] participants = new int[Operation.MAX_PARTICIPANTS];

    private @Nullable Link leaderLink;
    private long leaderTerm;
    private long admissionEpoch;
    private long lastLeaderMessageNanos;
    private long committedPosition;
    private @Nullable TokenTable tokenTable;

    private final ArrayDeque<PendingChunk> chunksInFlight = new ArrayDeque<>();
    private final ArrayDeque<PendingChunk> chunksToSend = new ArrayDeque<>();
    private long nextSequenceNumber = 1;
    private long lastSentSequenceNumber;
    private long unplacedBytes;
    private long bytesInFlight;

    private final ArrayDeque<PendingRead> reads = new ArrayDeque<>();
    private long lastReadId;
    private long lastReadSendNanos;
    private boolean isReadInFlight;

    private final TreeMap<Long, PendingCommand> commands = new TreeMap<>();
    private long lastCommandId;
    private long lastSentCommandId;

    /** session is a random non-zero number that identifies this gateway process. */
    public SequencerClient(NodeRuntime runtime, long session, Listener listener) {
        this.runtime = runtime;
        this.session = session;
        this.listener = listener;
        peerLinks = new PeerLinks(runtime);
        sequencers = runtime.getCluster().findNodes(Role.SEQUENCER);
        greetedLinks = new Link[sequencers.size()];
    }

    /** Returns whether a node's message whose first byte is type belongs to this class. */
    public static boolean isOwnMessage(int type) {
        return type >= GatewayProtocol.FIRST_TYPE && type <= MessageType.LAST_SEQUENCER_TYPE;
    }

    /** Returns whether a leader has been heard from recently. It is false during an election after a crash. */
    public boolean isLeaderKnown() {
        return leaderLink != null
                && leaderLink.isOpen()
                && runtime.getNanoTime() - lastLeaderMessageNanos < LEADER_TIMEOUT_NANOS;
    }

    /** Returns whether a leader is known and takes chunks, which it does not while its disk is nearly full. */
    public boolean isAcceptingChunks() {
        return admissionEpoch != 0 && isLeaderKnown();
    }

    /** Returns the highest committed position that a leader has reported. It is not a linearizable read position. */
    public long getCommittedPosition() {
        return committedPosition;
    }

    /** Returns the newest token table, or null until a leader has sent one. */
    public @Nullable TokenTable getTokenTable() {
        return tokenTable;
    }

    /** Queues a copy of operationCount records as the next chunk, and returns its sequence number. */
    public long appendChunk(int operationCount, byte[] records, int offset, int length) {
        if (operationCount <= 0 || length > MAX_CHUNK_BYTES) {
            throw new IllegalArgumentException(
                    "chunk has operationCount=" + operationCount + " and length=" + length + " (maximum 256 KiB)");
        }
        byte[] copy = Arrays.copyOfRange(records, offset, offset + length);
        var chunk = new Batch.Chunk(session, nextSequenceNumber, operationCount, copy, 0, length);
        chunksToSend.add(new PendingChunk(chunk, findLedgers(chunk), runtime.getNanoTime()));
        unplacedBytes += length;
        return nextSequenceNumber++;
    }

    /** Returns the highest sequence number ever sent. Higher ones have certainly not been sequenced. */
    public long getLastSentSequenceNumber() {
        return lastSentSequenceNumber;
    }

    /** Drops the chunks after {@link #getLastSentSequenceNumber()}. Later chunks reuse their sequence numbers. */
    public void discardUnsentChunks() {
        while (nextSequenceNumber - 1 > lastSentSequenceNumber) {
            unplacedBytes -= chunksToSend.removeLast().chunk.length();
            nextSequenceNumber--;
        }
    }

    /** Returns the size of the chunks that are appended and not yet placed. */
    public long getUnplacedBytes() {
        return unplacedBytes;
    }

    /** Returns the time since the oldest unplaced chunk was appended, or 0 if there is none. */
    public long getUnplacedAgeNanos(long nowNanos) {
        PendingChunk oldest = chunksInFlight.isEmpty() ? chunksToSend.peek() : chunksInFlight.peek();
        return oldest == null ? 0 : nowNanos - oldest.appendNanos;
    }

    /**
     * Passes onPosition a committed position that is at least every position committed before this call, or {@link
     * #NO_POSITION}. Requests made between two sends share one message.
     */
    public void requestReadPosition(LongConsumer onPosition) {
        reads.add(new PendingRead(lastReadId + 1, runtime.getNanoTime(), onPosition));
    }

    /** Creates a token, retrying across failovers. onCommitted runs once {@link #getTokenTable()} has it. */
    public void createToken(String hash, String principal, TokenRole role, Scope scope, Consumer<Token> onCommitted) {
        var command = new TokenCommand.Create(hash, principal, role, scope);
        commands.put(
                ++lastCommandId,
                new PendingCommand(command, token -> onCommitted.accept(Objects.requireNonNull(token))));
    }

    /** Revokes a token, retrying across failovers. onCommitted receives the token, or null if id is unknown. */
    public void revokeToken(long id, Consumer<@Nullable Token> onCommitted) {
        commands.put(++lastCommandId, new PendingCommand(new TokenCommand.Revoke(id), onCommitted));
    }

    /** Handles a message whose first byte, type, has already been read. */
    public void onMessage(Link link, int type, ByteReader message) {
        if (type == GatewayProtocol.LEADER_STATE) {
            onLeaderState(link, message);
        }
        if (!link.equals(leaderLink)) {
            return;
        }
        lastLeaderMessageNanos = runtime.getNanoTime();
        switch (type) {
            case GatewayProtocol.LEADER_STATE -> {}
            case GatewayProtocol.PLACEMENTS -> onPlacements(message);
            case GatewayProtocol.READ_POSITION -> onReadPosition(message.readVarint(), message.readVarint());
            case GatewayProtocol.TOKEN_TABLE -> {
                tokenTable = TokenTable.decode(message);
                listener.onTokenTableChanged(tokenTable);
            }
            case GatewayProtocol.TOKEN_COMMAND_DONE -> onCommandDone(message.readVarint());
            default -> throw new MalformedDataException("unknown sequencer message type=" + type);
        }
    }

    /** Sends what is pending, and returns the time at which to call again at the latest. */
    public long doWork(long nowNanos) {
        greetSequencers();
        while (!reads.isEmpty() && nowNanos - reads.getFirst().startNanos >= READ_TIMEOUT_NANOS) {
            reads.removeFirst().onPosition.accept(NO_POSITION);
        }
        long deadlineNanos = nowNanos + GatewayProtocol.HEARTBEAT_INTERVAL_NANOS;
        Link link = leaderLink;
        if (link == null || !isLeaderKnown()) {
            return deadlineNanos;
        }
        if (admissionEpoch != 0) {
            sendChunks(link);
        }
        sendCommands(link);
        return Math.min(deadlineNanos, sendReadRequest(link, nowNanos));
    }

    private BitSet findLedgers(Batch.Chunk chunk) {
        var ledgers = new BitSet();
        var batch = new Batch(LogCursor.START, LogCursor.START, 0, List.of(chunk));
        Slice.visitRecords(batch, participants, (_, _, _, _, participantCount) -> {
            for (int index = 0; index < participantCount; index++) {
                ledgers.set(participants[index]);
            }
        });
        return ledgers;
    }

    private void sendHello(Link link) {
        link.send(out.clear().writeByte(GatewayProtocol.HELLO).writeLong(session));
    }

    private void greetSequencers() {
        for (int index = 0; index < greetedLinks.length; index++) {
            Link link = peerLinks.getLink(sequencers.get(index).index());
            if (!link.equals(greetedLinks[index])) {
                greetedLinks[index] = link;
                sendHello(link);
            }
        }
    }

    private void onLeaderState(Link link, ByteReader message) {
        long term = message.readVarint();
        boolean isLeader = message.readBoolean();
        long epoch = message.readVarint();
        boolean isCurrent = link.equals(leaderLink);
        if (!isLeader) {
            leaderLink = isCurrent ? null : leaderLink;
            return;
        }
        // A lower term is followed only when the higher one is silent, which happens after a restore from old disks.
        if (term < leaderTerm && isLeaderKnown()) {
            return;
        }
        boolean isNewLeader = !isCurrent || term != leaderTerm;
        if (isNewLeader) {
            sendHello(link);
            lastSentCommandId = 0;
            isReadInFlight = false;
        }
        if (isNewLeader || epoch != admissionEpoch) {
            while (!chunksInFlight.isEmpty()) {
                chunksToSend.addFirst(chunksInFlight.removeLast());
            }
            bytesInFlight = 0;
        }
        leaderLink = link;
        leaderTerm = term;
        admissionEpoch = epoch;
        committedPosition = Math.max(committedPosition, message.readVarint());
    }

    private void sendChunks(Link link) {
        while (!chunksToSend.isEmpty()
                && chunksInFlight.size() < MAX_CHUNKS_IN_FLIGHT
                && bytesInFlight < MAX_BYTES_IN_FLIGHT) {
            chunksInFlight.add(chunksToSend.removeFirst());
            Batch.Chunk chunk = chunksInFlight.getLast().chunk;
            bytesInFlight += chunk.length();
            lastSentSequenceNumber = Math.max(lastSentSequenceNumber, chunk.sequenceNumber());
            new SubmittedChunk(
                            chunksInFlight.getFirst().chunk.sequenceNumber(), chunksInFlight.getLast().ledgers, chunk)
                    .encode(out.clear().writeByte(GatewayProtocol.APPEND_CHUNK));
            link.send(out);
        }
    }

    private void onPlacements(ByteReader message) {
        while (message.hasRemaining()) {
            Placement placement = Placement.decode(message);
            ArrayDeque<PendingChunk> queue = chunksInFlight.isEmpty() ? chunksToSend : chunksInFlight;
            // Any other placement is a repeat, or is reported again when its chunk is resent.
            if (!queue.isEmpty() && queue.getFirst().chunk.sequenceNumber() == placement.sequenceNumber()) {
                boolean wasInFlight = !chunksInFlight.isEmpty();
                Batch.Chunk chunk = queue.removeFirst().chunk;
                unplacedBytes -= chunk.length();
                bytesInFlight -= wasInFlight ? chunk.length() : 0;
                committedPosition = Math.max(committedPosition, placement.firstPosition() + chunk.operationCount() - 1);
                listener.onChunkPlaced(placement.sequenceNumber(), placement.firstPosition(), placement.timeMillis());
            }
        }
    }

    private long sendReadRequest(Link link, long nowNanos) {
        if (reads.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (isReadInFlight) {
            if (reads.getLast().requestId <= lastReadId) {
                return Long.MAX_VALUE;
            }
            if (nowNanos - lastReadSendNanos < READ_INTERVAL_NANOS) {
                return lastReadSendNanos + READ_INTERVAL_NANOS;
            }
        }
        isReadInFlight = true;
        lastReadSendNanos = nowNanos;
        link.send(out.clear().writeByte(GatewayProtocol.READ_INDEX).writeVarint(++lastReadId));
        return Long.MAX_VALUE;
    }

    private void onReadPosition(long requestId, long position) {
        isReadInFlight &= requestId < lastReadId;
        committedPosition = Math.max(committedPosition, position);
        while (!reads.isEmpty() && reads.getFirst().requestId <= requestId) {
            reads.removeFirst().onPosition.accept(position);
        }
    }

    private void sendCommands(Link link) {
        if (lastSentCommandId == lastCommandId) {
            return;
        }
        for (var entry : commands.tailMap(lastSentCommandId, false).entrySet()) {
            out.clear().writeByte(GatewayProtocol.TOKEN_COMMAND).writeVarint(entry.getKey());
            entry.getValue().command.encode(out);
            link.send(out);
        }
        lastSentCommandId = lastCommandId;
    }

    private void onCommandDone(long requestId) {
        PendingCommand pending = commands.remove(requestId);
        if (pending != null && tokenTable != null) {
            pending.onCommitted.accept(pending.command.findToken(tokenTable));
        }
    }
}
