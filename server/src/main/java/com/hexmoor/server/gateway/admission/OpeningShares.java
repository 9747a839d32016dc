package com.hexmoor.server.gateway.admission;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.rpc.FairBudget;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.runtime.NodeRuntime;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The accounts that each principal's member_admin tokens have opened through this gateway. By the rule of {@link FairBudget}, a
 * principal may have half of what the others leave, of which each gateway grants an equal part. An admin has no share.
 *
 * <p>The counts are saved in the background, as one {@link ChecksummedBlock} of names and signed varints.
 */
public final class OpeningShares {
    private static final String PATH = "opening-shares";
    private static final String TEMPORARY_PATH = PATH + ".tmp";
    private static final long SAVE_INTERVAL_NANOS = 100_000_000;

    private final NodeRuntime runtime;

    /** An opening counts from its admission, unless its outcome shows that it had no effect. A rollback can renumber principals, but not rename them. */
    private final Map<String, Long> countsByPrincipal = new HashMap<>();

    private @Nullable BackgroundQueue saveQueue;
    private boolean isChanged;
    private boolean isSaving;
    private long nextSaveNanos;

    OpeningShares(NodeRuntime runtime) {
        this.runtime = runtime;
        nextSaveNanos = runtime.getNanoTime();
        loadCounts();
    }

    /** Returns whether operation counts against the share of the principal of token. */
    public static boolean isCounted(Token token, Operation operation) {
        return token.role() == TokenRole.MEMBER_ADMIN && operation.opensAccount();
    }

    void addOpenings(Token token, long count) {
        countsByPrincipal.merge(token.principal(), count, Long::sum);
        isChanged = true;
    }

    /** freeCount is the number of accounts that the ledger of the next opening can still get. */
    boolean isExhausted(Token token, long freeCount, int gatewayCount) {
        return FairBudget.computeAvailableAmount(
                        countsByPrincipal.getOrDefault(token.principal(), 0L) * gatewayCount, freeCount)
                <= 0;
    }

    boolean hasUnsavedCounts() {
        return isChanged || isSaving;
    }

    void saveIfDue(long nowNanos) {
        if (!isChanged || isSaving || nowNanos < nextSaveNanos) {
            return;
        }
        var out = new ByteWriter();
        int offset = ChecksummedBlock.begin(out);
        countsByPrincipal.forEach(
                (principal, count) -> out.writeString(principal).writeSignedVarint(count));
        ChecksummedBlock.seal(out, offset, 0);
        isChanged = false;
        isSaving = true;
        nextSaveNanos = nowNanos + SAVE_INTERVAL_NANOS;
        if (saveQueue == null) {
            saveQueue = runtime.createBackgroundQueue("opening-shares");
        }
        Disk disk = runtime.getDisk();
        saveQueue.compute(() -> tryWriteFile(disk, out), failure -> {
            isSaving = false;
            failure.ifPresent(cause -> runtime.log(Level.WARNING, "opening_shares_not_saved", "cause", cause));
        });
    }

    /** Returns the failure, if any. A full disk must not stop a gateway, and the next opening saves all counts again. */
    private static Optional<String> tryWriteFile(Disk disk, ByteWriter block) {
        try {
            try (DiskFile file = disk.open(TEMPORARY_PATH)) {
                file.write(0, block.getArray(), 0, block.getLength());
                file.sync();
            }
            disk.rename(TEMPORARY_PATH, PATH);
            disk.syncDirectory("");
            return Optional.empty();
        } catch (UncheckedIOException failure) {
            return Optional.of(failure.toString());
        }
    }

    private void loadCounts() {
        try (DiskFile file = runtime.getDisk().openIfPresent(PATH)) {
            if (file == null) {
                return;
            }
            var in = new ByteReader(ChecksummedBlock.read(file, PATH, 0));
            in.skip(ChecksummedBlock.HEADER_BYTES);
            while (in.hasRemaining()) {
                countsByPrincipal.put(in.readString(), in.readSignedVarint());
            }
        } catch (CorruptDataException damage) {
            runtime.log(Level.WARNING, "opening_shares_lost", "cause", damage.toString());
        }
    }
}
