package com.hexmoor.server.ledger.engine.plan;

import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.ledger.ids.IdKey;
import com.hexmoor.server.ledger.ids.IdRecords;
import com.hexmoor.server.runtime.BackgroundQueue;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/** Lets the id index confirm its candidates against a history. */
public final class HistoryIdRecords implements IdRecords {
    private record ScannerMatcher(HistoryScanner scanner, RecordMatcher matcher) implements Matcher {
        @Override
        public @Nullable Original matchRecord(long position, IdKey key, byte[] payload) {
            return matcher.matchRecord(scanner.readRecord(position), key, payload);
        }

        @Override
        public long hashContent(SipHash hasher, byte[] payload) {
            return matcher.hashContent(hasher, payload);
        }

        @Override
        public long visitClaims(long afterPosition, long endPosition, int maxCount, Consumer<Claim> visitor) {
            return new ClaimCursor(scanner).visitClaims(afterPosition, endPosition, maxCount, visitor);
        }

        @Override
        public boolean isOnDisk(long position) {
            return position > scanner.getLocalPosition() && position <= scanner.getWrittenPosition();
        }
    }

    private final History history;
    private final HistoryRecord record = new HistoryRecord();
    private final RecordMatcher nodeMatcher = new RecordMatcher();

    public HistoryIdRecords(History history) {
        this.history = history;
    }

    @Override
    public long getLocalPosition() {
        return history.getLocalPosition();
    }

    @Override
    public long getDeletionPosition() {
        return history.getDeletionPosition();
    }

    @Override
    public long getArchivedPosition() {
        return history.getArchivedPosition();
    }

    @Override
    public void setArchivedOutcomes(LongToIntFunction findOutcome) {
        history.setArchivedOutcomes(findOutcome);
    }

    @Override
    public boolean isInMemory(long position) {
        return history.isInMemory(position);
    }

    @Override
    public boolean isSealed(long position) {
        return position <= history.getSealedPosition();
    }

    @Override
    public boolean isBeingRecomputed(long position) {
        return history.getUnverifiedOutcomes().containsPosition(position);
    }

    @Override
    public Matcher getMatcher() {
        return new Matcher() {
            @Override
            public @Nullable Original matchRecord(long position, IdKey key, byte[] payload) {
                history.read(position, record);
                return nodeMatcher.matchRecord(record, key, payload);
            }
        };
    }

    @Override
    public void scan(long maxPosition, BackgroundQueue queue, Consumer<Matcher> task, Runnable onDone) {
        history.scanThrough(
                maxPosition,
                queue,
                scanner -> {
                    task.accept(new ScannerMatcher(scanner, new RecordMatcher()));
                    return true;
                },
                _ -> onDone.run(),
                _ -> onDone.run());
    }
}
