package com.hexmoor.server.ledger.history;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.ledger.ids.ArchivedIdFiles;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.FetchFilePiece;
import com.hexmoor.server.schema.FileKind;
import com.hexmoor.server.schema.FilePiece;
import org.jspecify.annotations.Nullable;

/** Sends pieces of a replica's immutable files to the {@link SealedFileFetcher} of a sibling. */
final class SealedFileServer {
    private static final int MAX_PIECE_BYTES = 256 << 10;
    private static final int MAX_RUNNING_READS = 8;
    private static final FilePiece ABSENT_PIECE =
            FilePiece.newBuilder().setStatus(FilePiece.Status.ABSENT).build();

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

    /** Handles FETCH_FILE_PIECE after its ledger. */
    void onRequest(Link link, ByteReader message) {
        long requestId = message.readVarint();
        FetchFilePiece request = SchemaMessages.parseBody(FetchFilePiece.parser(), message);
        if (!isImmutable(request.getKind(), request.getName()) || runningReadCount == MAX_RUNNING_READS) {
            link.send(SchemaMessages.encodeMessage(
                    ledger,
                    requestId,
                    FilePiece.newBuilder()
                            .setStatus(FilePiece.Status.UNAVAILABLE)
                            .build()));
            return;
        }
        int maxBytes = Math.min(MAX_PIECE_BYTES, link.getMaxMessageBytes() / 2);
        runningReadCount++;
        history.tasks.compute(
                queue, () -> SchemaMessages.encodeMessage(ledger, requestId, readPiece(request, maxBytes)), reply -> {
                    runningReadCount--;
                    link.send(reply);
                });
    }

    private boolean isImmutable(FileKind kind, String name) {
        return switch (kind) {
            case SEALED_SEGMENT -> HistoryFormat.parseNumber(name) < history.store.sealed.segmentCount();
            case ARCHIVED_SEGMENT -> HistoryFormat.parseNumber(name) < history.store.archived.segmentCount();
            case ID_FILE -> true;
            case UNRECOGNIZED -> throw new MalformedDataException("unknown kind of file name=" + name);
        };
    }

    private FilePiece readPiece(FetchFilePiece request, int maxBytes) {
        try (DiskFile file = openFile(request.getKind(), request.getName())) {
            if (file == null) {
                return ABSENT_PIECE;
            }
            long fileSize = file.getSize();
            var content = new byte[Math.clamp(fileSize - request.getFileOffset(), 0, maxBytes)];
            int length = file.read(request.getFileOffset(), content, 0, content.length);
            return FilePiece.newBuilder()
                    .setStatus(FilePiece.Status.PRESENT)
                    .setFileSize(fileSize)
                    .setContent(ByteString.copyFrom(content, 0, length))
                    .build();
        } catch (CorruptDataException unreadable) {
            return ABSENT_PIECE;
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
