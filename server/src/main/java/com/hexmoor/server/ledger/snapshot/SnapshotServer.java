package com.hexmoor.server.ledger.snapshot;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.ledger.history.BackfillRange;
import com.hexmoor.server.ledger.recovery.TransferQueue;
import com.hexmoor.server.messages.MessageFragments;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.FetchSnapshotRange;
import com.hexmoor.server.schema.SnapshotOffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps one snapshot open for each sibling that asks for it, and sends ranges of its files. */
public final class SnapshotServer {
    private static final long IDLE_TIMEOUT_NANOS = 30_000_000_000L;

    private static final class Session {
        final Link link;
        final long requestId;
        long lastUseNanos;

        /** Null before the replica can open it, and after the session. */
        volatile @Nullable OpenSnapshot snapshot;

        Session(Link link, long requestId, long nowNanos) {
            this.link = link;
            this.requestId = requestId;
            lastUseNanos = nowNanos;
        }
    }

    private final int ledger;
    private final Supplier<@Nullable OpenSnapshot> openSnapshot;
    private final Supplier<BackfillRange> localRange;
    private final TransferQueue transfers;
    private final BackgroundQueue readQueue;
    private final List<Session> sessions = new ArrayList<>();

    /** openSnapshot returns null while the replica has no checkpoint, or is writing one. */
    public SnapshotServer(
            NodeRuntime runtime,
            int ledger,
            Supplier<@Nullable OpenSnapshot> openSnapshot,
            Supplier<BackfillRange> localRange,
            TransferQueue transfers) {
        this.ledger = ledger;
        this.openSnapshot = openSnapshot;
        this.localRange = localRange;
        this.transfers = transfers;
        readQueue = runtime.createBackgroundQueue("snapshot-read");
    }

    public void onOpenSnapshot(Link link, long requestId, long nowNanos) {
        closeSessions(session -> session.link.getPeer() == link.getPeer());
        sessions.add(new Session(link, requestId, nowNanos));
    }

    public void onCloseSnapshot(Link link) {
        closeSessions(session -> session.link.equals(link));
    }

    public void onFetchRange(Link link, ByteReader message, long nowNanos) {
        FetchSnapshotRange request = SchemaMessages.parseBody(FetchSnapshotRange.parser(), message);
        for (Session session : sessions) {
            if (session.link.equals(link)) {
                session.lastUseNanos = nowNanos;
                transfers.addTransfer(new RangeTransfer(
                        session, request.getFileIndex(), request.getFileOffset(), request.getByteCount()));
            }
        }
    }

    /** The end of a checkpoint and the node's housekeeping call this often enough, so it returns no deadline. */
    public void doWork(long nowNanos) {
        if (sessions.isEmpty()) {
            return;
        }
        closeSessions(session -> !session.link.isOpen() || nowNanos - session.lastUseNanos > IDLE_TIMEOUT_NANOS);
        for (Session session : sessions) {
            OpenSnapshot opened = session.snapshot == null ? openSnapshot.get() : null;
            if (opened != null) {
                session.snapshot = opened;
                sendManifest(session, opened);
            }
        }
    }

    public void close() {
        closeSessions(_ -> true);
    }

    /** A snapshot with a missing or stale segment gets no manifest. The history repairs that segment. */
    private void sendManifest(Session session, OpenSnapshot opened) {
        BackfillRange range = localRange.get();
        var offer = SnapshotOffer.newBuilder()
                .setBackfillAfterPosition(range.afterPosition())
                .addAllBackfillIdNames(range.olderIdNames());
        Supplier<Boolean> measure = () -> {
            try {
                if (session.snapshot != null) {
                    opened.measureFiles();
                    offer.setManifest(opened.manifest().toProto());
                }
                return true;
            } catch (CorruptDataException damage) {
                return false;
            }
        };
        readQueue.compute(measure, isIntact -> {
            if (!isIntact) {
                closeSessions(session::equals);
            } else if (session.snapshot != null) {
                MessageFragments.sendMessage(
                        session.link, SchemaMessages.encodeMessage(ledger, session.requestId, offer.build()));
            }
        });
    }

    private void closeSessions(Predicate<Session> isEnded) {
        for (Session session : sessions.stream().filter(isEnded).toList()) {
            sessions.remove(session);
            if (session.snapshot != null) {
                readQueue.execute(session.snapshot::close, () -> {});
                session.snapshot = null;
            }
        }
    }

    private final class RangeTransfer implements TransferQueue.Transfer {
        private final Session session;
        private final int fileIndex;
        private long fileOffset;
        private int remainingBytes;

        RangeTransfer(Session session, int fileIndex, long fileOffset, int byteCount) {
            this.session = session;
            this.fileIndex = fileIndex;
            this.fileOffset = fileOffset;
            remainingBytes = byteCount;
        }

        @Override
        public Link getLink() {
            return session.link;
        }

        @Override
        public boolean isActive() {
            return session.snapshot != null && remainingBytes > 0;
        }

        @Override
        public void readPiece(int maxBytes, Consumer<ByteWriter> onRead) {
            DiskFile file = Objects.requireNonNull(session.snapshot).handles().get(fileIndex);
            int length = Math.min(maxBytes, remainingBytes);
            ByteWriter reply = MessageType.SNAPSHOT_RANGE
                    .startMessage(new ByteWriter(length + 64))
                    .writeVarint(ledger)
                    .writeVarint(session.requestId);
            int offset = reply.writeVarint(fileIndex).writeVarint(fileOffset).reserve(length);
            Runnable read = () -> {
                try {
                    file.read(fileOffset, reply.getArray(), offset, length);
                } catch (CorruptDataException unreadable) {
                    // Like a short read, this leaves zeros, which fail the receiver's verification.
                }
            };
            readQueue.execute(read, () -> {
                fileOffset += length;
                remainingBytes -= length;
                onRead.accept(reply);
            });
        }
    }
}
