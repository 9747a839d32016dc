package com.hexmoor.server.replica;

import com.hexmoor.server.engine.state.Accounts;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.storage.CheckpointStore;
import org.jspecify.annotations.Nullable;

/**
 * A replica's newest checkpoint in memory. Loading takes seconds for a large ledger, so any one thread may do it.
 *
 * @param metadata null if there is no checkpoint
 */
record LoadedCheckpoint(CheckpointStore store, Accounts accounts, Checkpointer.@Nullable Metadata metadata) {
    /** Throws {@link com.hexmoor.server.runtime.CorruptDataException} if the files fail their checks. */
    static LoadedCheckpoint load(NodeRuntime runtime, String directory) {
        var store = new CheckpointStore(runtime, directory);
        var accounts = new Accounts(runtime);
        accounts.reserveCapacity(store.readAccountCount());
        byte[] metadata = store.load(accounts::restoreAccount);
        accounts.markCheckpointed();
        return new LoadedCheckpoint(store, accounts, metadata == null ? null : Checkpointer.Metadata.decode(metadata));
    }
}
