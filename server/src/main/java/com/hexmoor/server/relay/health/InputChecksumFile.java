package com.hexmoor.server.relay.health;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.messages.InputChecksum;
import com.hexmoor.server.relay.LedgerPeers;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.runtime.NodeRuntime;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a relay's {@link InputChecksums} across its restarts and its gaps in the log. Nothing waits for the file, which is
 * never synced: a relay whose disk fails only lacks the earlier checksums.
 */
public final class InputChecksumFile {
    private static final String PATH = "relay/input-checksums";
    private static final String TEMPORARY_PATH = PATH + ".tmp";
    private static final int VERSION = 1;
    private static final long WRITE_INTERVAL_NANOS = 1_000_000_000;

    private final NodeRuntime runtime;
    private final BackgroundQueue queue;
    private final Map<Integer, List<InputChecksum>> rangesByLedger = new TreeMap<>();
    private boolean isBusy = true;
    private long nextWriteNanos;

    /** The failure of the last read or write, which only the queue sets. */
    private volatile @Nullable String failure;

    private boolean isFailureLogged;

    public InputChecksumFile(NodeRuntime runtime) {
        this.runtime = runtime;
        queue = runtime.createBackgroundQueue("input-checksums");
        queue.compute(this::readRanges, loaded -> {
            rangesByLedger.putAll(loaded);
            finishTask();
        });
    }

    /** The relay's health updates call this often enough, so it returns no deadline. */
    public void doWork(LedgerPeers peers, long headPosition, long nowNanos) {
        if (isBusy || nowNanos < nextWriteNanos) {
            return;
        }
        nextWriteNanos = nowNanos + WRITE_INTERVAL_NANOS;
        boolean hasChanged = false;
        for (int ledger : peers.getServedLedgers().stream().toArray()) {
            InputChecksums checksums = peers.getOrCreateMonitor(ledger).divergence.inputChecksums;
            checksums.initializeEarlierRanges(rangesByLedger.getOrDefault(ledger, List.of()));
            List<InputChecksum> ranges = checksums.listRanges(headPosition);
            hasChanged |= !ranges.equals(rangesByLedger.put(ledger, ranges));
        }
        if (hasChanged) {
            isBusy = true;
            var written = new TreeMap<>(rangesByLedger);
            queue.execute(() -> writeRanges(written), this::finishTask);
        }
    }

    private Map<Integer, List<InputChecksum>> readRanges() {
        try {
            return runtime.getDisk().exists(PATH) ? decodeFile() : Map.of();
        } catch (CorruptDataException | UncheckedIOException cause) {
            failure = String.valueOf(cause.getMessage());
            return Map.of();
        }
    }

    private Map<Integer, List<InputChecksum>> decodeFile() {
        try (DiskFile file = runtime.getDisk().open(PATH)) {
            var in = new ByteReader(ChecksummedBlock.read(file, PATH, 0));
            in.skip(ChecksummedBlock.HEADER_BYTES);
            int version = in.readByte();
            if (version != VERSION) {
                throw new CorruptDataException(
                        "file %s has formatVersion=%d, expected=%d".formatted(PATH, version, VERSION));
            }
            var loaded = new TreeMap<Integer, List<InputChecksum>>();
            while (in.hasRemaining()) {
                int ledger = in.readVarintAsInt();
                int rangeCount = in.readCount();
                loaded.put(
                        ledger,
                        Stream.generate(() -> InputChecksum.decode(in))
                                .limit(rangeCount)
                                .toList());
            }
            return loaded;
        }
    }

    private void writeRanges(Map<Integer, List<InputChecksum>> written) {
        var out = new ByteWriter();
        int offset = ChecksummedBlock.begin(out);
        out.writeByte(VERSION);
        written.forEach((ledger, ranges) -> {
            out.writeVarint(ledger).writeVarint(ranges.size());
            ranges.forEach(range -> range.encode(out));
        });
        ChecksummedBlock.seal(out, offset, 0);
        try {
            try (DiskFile file = runtime.getDisk().open(TEMPORARY_PATH)) {
                file.write(0, out.getArray(), 0, out.getLength());
            }
            runtime.getDisk().rename(TEMPORARY_PATH, PATH);
            failure = null;
        } catch (UncheckedIOException cause) {
            failure = String.valueOf(cause.getMessage());
        }
    }

    private void finishTask() {
        String cause = failure;
        if (cause != null && !isFailureLogged) {
            runtime.log(Level.WARNING, "input_checksums_failed", "cause", cause);
        }
        isFailureLogged = cause != null;
        isBusy = false;
    }
}
