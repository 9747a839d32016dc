package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.ledger.ids.ArchivedIdFiles;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import org.jspecify.annotations.Nullable;

/** Sends pieces of a replica's immutable files to the {@link SealedFileFetcher} of a sibling. */
final class SealedFileServer {
    private static final int MAX_PIECE_BYTES = 256 << 10;
    private static final int MAX_RUNNING_READS = 8;

    enum FileKind {
        SEALED_SEGMENT,

        /** A segment that this replica has found equal to the confirmed one, so a diverged replica does not send it. */
        ARCHIVED_SEGMENT,
        ID_FILE
    }

    enum Status {
        PRESENT,
        ABSENT,

        /** A later request may succeed. */
        UNAVAILABLE
    }

    private final int ledger;
    private final History history;
    private final @Nullable ArchivedIdFiles idFiles;
    private final BackgroundQueue queue;
    private int runningReadCount;

    SealedFileServer(NodeRuntime runtime, int ledger, History history, @Nullable ArchivedIdFiles idFiles) {
        this.ledger = ledger;
        this.history = history;
        this.idFiles = idFiles;
        queue = runtime.createBackgroundQueue("history-serve");
    }

    static ByteWriter startReply(int ledger, long requestId) {
        return MessageType.SEGMENT.startMessage().writeVarint(ledger).writeVarint(requestId);
    }

    void onRequest(Link link, long requestId, ByteReader request) {
        ByteWriter reply = startReply(ledger, requestId);
        FileKind kind = FileKind.valueOf(request.readString());
        String name = request.readString();
        long fileOffset = request.readVarint();
        if (!isImmutable(kind, name) || runningReadCount == MAX_RUNNING_READS) {
            link.send(reply.writeString(Status.UNAVAILABLE.name()));
            return;
        }
        int maxBytes = Math.min(MAX_PIECE_BYTES, link.getMaxMessageBytes() / 2);
        runningReadCount++;
        history.tasks.compute(queue, () -> readPiece(kind, name, fileOffset, maxBytes, reply), filled -> {
            runningReadCount--;
            link.send(filled);
        });
    }

    private boolean isImmutable(FileKind kind, String name) {
        return switch (kind) {
            case SEALED_SEGMENT -> HistoryFormat.parseNumber(name) < history.store.sealed.segmentCount();
            case ARCHIVED_SEGMENT -> HistoryFormat.parseNumber(name) < history.store.archived.segmentCount();
            case ID_FILE -> true;
        };
    }

    private ByteWriter readPiece(FileKind kind, String name, long fileOffset, int maxBytes, ByteWriter reply) {
        int headerBytes = reply.getLength();
        try (DiskFile file = openFile(kind, name)) {
            if (file == null) {
                return reply.writeString(Status.ABSENT.name());
            }
            long fileSize = file.getSize();
            int length = Math.clamp(fileSize - fileOffset, 0, maxBytes);
            int offset = reply.writeString(Status.PRESENT.name())
                    .writeVarint(fileSize)
                    .reserve(length);
            reply.truncate(offset + file.read(fileOffset, reply.getArray(), offset, length));
            return reply;
        } catch (CorruptDataException unreadable) {
            reply.truncate(headerBytes);
            return reply.writeString(Status.ABSENT.name());
        }
    }

    private @Nullable DiskFile openFile(FileKind kind, String name) {
        if (kind == FileKind.ID_FILE) {
            return idFiles == null ? null : idFiles.openLocalFile(name);
        }
        SharedFile segment = history.store.directory.openIfPresent(name);
        return segment == null ? null : segment.file;
    }
}
