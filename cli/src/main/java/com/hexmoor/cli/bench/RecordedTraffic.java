package com.hexmoor.cli.bench;

import com.hexmoor.cli.io.TextFiles;
import com.hexmoor.cli.io.TransferLines;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.json.ParsedOperation;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.OperationMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A user's transfers, in file order. The whole file is validated and encoded first, so parsing delays no transfer. */
final class RecordedTraffic implements Traffic {
    private static final int BLOCK_BYTES = 1 << 20;

    private final Queue<byte[]> blocks = new ArrayDeque<>();
    private final @Nullable PoissonArrivals arrivals;
    private ByteReader in = new ByteReader();
    private long dueNanos;
    private Request.AccountKey lastAccount = new Request.AccountKey(0, 0);
    private boolean isPaced;

    /** Keeps instance's share of the lines. If arrivals is not null, it replaces the lines' at_us. */
    RecordedTraffic(Path file, LedgerCodes ledgers, Instance instance, @Nullable PoissonArrivals arrivals)
            throws IOException {
        this.arrivals = arrivals;
        try (TransferLines lines = new TransferLines(TextFiles.openReader(file), true)) {
            loadTransfers(lines, ledgers, instance);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
        }
        advanceTransfer();
    }

    /** Returns true if some line has an at_us field. */
    boolean isPaced() {
        return isPaced;
    }

    @Override
    public long getDueNanos() {
        return dueNanos;
    }

    @Override
    public int takeTransfer(Operation transfer) {
        OperationCodec.decode(in, transfer);
        lastAccount = new Request.AccountKey(transfer.legLedgers[0], transfer.legAccounts[0]);
        advanceTransfer();
        return 0;
    }

    @Override
    public Request.AccountKey sampleAccount() {
        return lastAccount;
    }

    private void advanceTransfer() {
        while (!in.hasRemaining() && !blocks.isEmpty()) {
            in = new ByteReader(blocks.remove());
        }
        dueNanos = in.hasRemaining() ? TimeUnit.MICROSECONDS.toNanos(in.readVarint()) : EXHAUSTED;
        if (arrivals != null && dueNanos != EXHAUSTED) {
            dueNanos = arrivals.getDueNanos();
            arrivals.advanceArrival();
        }
    }

    /** Times are relative to the first at_us. A line without one, or with an earlier one, follows its predecessor. */
    private void loadTransfers(TransferLines lines, LedgerCodes ledgers, Instance instance) throws IOException {
        ByteWriter block = new ByteWriter();
        Operation transfer = new Operation();
        long firstMicros = 0;
        long offsetMicros = 0;
        long count = 0;
        for (ParsedOperation line = lines.readTransfer(); line != null; line = lines.readTransfer()) {
            long atMicros = fillTransfer(line, lines.getLineNumber(), ledgers, transfer);
            if (atMicros >= 0 && !isPaced) {
                isPaced = true;
                firstMicros = atMicros;
            }
            offsetMicros = Math.max(offsetMicros, atMicros - firstMicros);
            if (count++ % instance.count() == instance.index()) {
                OperationCodec.encode(transfer, block.writeVarint(offsetMicros));
            }
            if (block.getLength() >= BLOCK_BYTES) {
                blocks.add(block.toByteArray());
                block.clear();
            }
        }
        if (count == 0) {
            throw new IllegalArgumentException("the file has no transfers");
        }
        blocks.add(block.toByteArray());
    }

    private static long fillTransfer(ParsedOperation line, long lineNumber, LedgerCodes ledgers, Operation transfer) {
        try {
            return switch (line) {
                case ParsedOperation.Refused refused ->
                    throw new IllegalArgumentException(refused.result().message());
                case ParsedOperation.Valid valid -> {
                    OperationMapper.fillOperation(valid.operation(), ledgers, transfer);
                    yield valid.atMicros();
                }
            };
        } catch (HexmoorException e) {
            throw new IllegalArgumentException("line " + lineNumber + ": " + e.getMessage(), e);
        }
    }
}
