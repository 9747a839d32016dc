package com.hexmoor.server.ledger.lifecycle;

import com.hexmoor.server.files.FileOwner;
import com.hexmoor.server.ledger.checkpoint.CheckpointStore;
import com.hexmoor.server.ledger.engine.state.Accounts;
import com.hexmoor.server.ledger.history.HistoryVerifier;
import com.hexmoor.server.ledger.recovery.Generation;
import com.hexmoor.server.ledger.recovery.ReplicaPart;
import com.hexmoor.server.ledger.snapshot.CheckpointMetadata;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A replica's newest checkpoint in memory. Loading takes seconds for a large ledger, so any one thread may do it.
 *
 * @param metadata null if there is no checkpoint
 */
record LoadedCheckpoint(
        CheckpointStore store, Accounts accounts, @Nullable CheckpointMetadata metadata) {
    /**
     * Throws {@link CorruptDataException} if the files fail their checks, or the history does
     * not match them. isCopy also reads every record and id, which a start must not spend time on.
     */
    static LoadedCheckpoint load(NodeRuntime runtime, Generation generation, boolean isCopy) {

        var store = new CheckpointStore(runtime, generation.getDirectory(ReplicaPart.CHECKPOINTS));
        var accounts = new Accounts(runtime);
        accounts.reserveCapacity(store.readAccountCount());
        byte[] metadata = store.load(accounts::restoreAccount);
        accounts.markCheckpointed();
        var loaded =
                new LoadedCheckpoint(store, accounts, metadata == null ? null : CheckpointMetadata.decode(metadata));
        loaded.verifyFiles(runtime.getDisk(), generation, isCopy);
        return loaded;
    }

    /** Returns the accounts that {@link #load} would put in memory. */
    static int readAccountCount(NodeRuntime runtime, Generation generation) {
        return new CheckpointStore(runtime, generation.getDirectory(ReplicaPart.CHECKPOINTS)).readAccountCount();
    }

    private void verifyFiles(Disk disk, Generation generation, boolean isCopy) {
        String directory = generation.getDirectory(ReplicaPart.HISTORY);
        var history = new HistoryVerifier(
                directory,
                FileOwner.ofDirectory(directory),
                createOpener(disk, directory),
                metadata == null ? 0 : metadata.historyPosition());
        if (!isCopy) {
            history.verifyUnsealedRecords(
                    metadata == null ? _ -> false : metadata.decodeUndecidedPositions()::contains);
        } else if (metadata == null) {
            throw new CorruptDataException("the snapshot in " + generation.root() + " has no checkpoint");
        } else {
            metadata.verifyCopy(createOpener(disk, generation.getDirectory(ReplicaPart.IDS)), history);
        }
    }

    private static Function<String, @Nullable DiskFile> createOpener(Disk disk, String directory) {
        return name -> disk.exists(directory + "/" + name) ? disk.open(directory + "/" + name) : null;
    }
}
