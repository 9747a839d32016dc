package com.hexmoor.server.sequencer.archive;

import com.hexmoor.server.objects.manifest.Heartbeat;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.objects.manifest.RestoreOrigins;
import com.hexmoor.server.objects.manifest.StoreId;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.Archive.StoreState;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.sequencer.state.LogCatalog;
import org.jspecify.annotations.Nullable;

/**
 * One background task that reads a store's head, and publishes the committed manifest if the store may have it.
 *
 * @param mayWrite whether the log has passed the {@link RollbackCheck}
 * @param mayCreateDirectory whether a missing directory is created as a provisional store
 * @param stopsAtForeignHint whether a hint outside the lineage ends the poll, so that a slow store's conflict is reported at once
 * @param nonce a positive random number, for the heartbeat and the id of a new store
 * @param networkNamespaceId see {@link Heartbeat}
 */
record StorePoll(
        LogCatalog catalog,
        boolean mayWrite,
        boolean mayCreateDirectory,
        boolean stopsAtForeignHint,
        UploadScan scan,
        long nonce,
        String networkNamespaceId) {
    /**
     * What a poll has read.
     *
     * @param head the newest intact manifest
     * @param damagedNumber the store's highest number if that object is damaged, or 0
     * @param storeId {@link StoreId#NONE} unless the poll could publish to the store
     * @param failure if it is set, only storeState and scan are known
     */
    record Result(
            StoreState storeState,
            @Nullable Manifest head,
            long damagedNumber,
            long storeId,
            boolean isRestoreCompleted,
            UploadScan scan,
            @Nullable String failure) {}

    Result pollStore(Archive store) {
        try {
            if (mayCreateDirectory) {
                store.createProvisionalStore();
            }
            Manifest hint = stopsAtForeignHint ? ManifestStore.readHint(store) : null;
            return hint == null || catalog.isInLineage(Manifests.createSummary(hint))
                    ? readAndPublish(store)
                    : new Result(store.getStoreState(), hint, 0, StoreId.NONE, false, scan, null);
        } catch (ArchiveException failure) {
            StoreState state = store.getStoreState();
            return new Result(
                    state,
                    null,
                    0,
                    StoreId.NONE,
                    false,
                    state == StoreState.PERMANENT ? scan : UploadScan.START,
                    String.valueOf(failure.getMessage()));
        }
    }

    private Result readAndPublish(Archive store) {
        boolean wasPermanent = store.getStoreState() == StoreState.PERMANENT;
        Manifest committed = catalog.getManifest();
        ManifestStore.Head head = findHead(store);
        boolean isWritable = mayWrite && catalog.hasManifest() && isInLineage(head);
        if (isWritable && !ManifestStore.hasManifest(store, committed.getNumber())) {
            StoreId.readOrCreate(store, nonce);
            ManifestStore.publish(store, committed);
            // The head is searched again, because a fence may have taken the number.
            head = findHead(store);
            isWritable = isInLineage(head);
        }
        long storeId = StoreId.NONE;
        if (isWritable) {
            storeId = StoreId.readOrCreate(store, nonce);
            new Heartbeat(nonce, networkNamespaceId).writeTo(store);
        }
        boolean isDamaged =
                head != null && (head.isDamaged() || ManifestStore.readManifest(store, head.number()) == null);
        UploadScan nextScan = scan.isComplete() || mayWrite ? scan : scan.scanStore(store);
        StoreState state = store.getStoreState();
        return new Result(
                state,
                head == null ? null : head.manifest(),
                head != null && isDamaged ? head.number() : 0,
                storeId,
                !RestoreOrigins.refreshOrigin(committed.getOrigin(), store).equals(committed.getOrigin()),
                wasPermanent && state == StoreState.PERMANENT ? nextScan : UploadScan.START,
                null);
    }

    /** A verified log whose manifest is the head needs no listing. */
    private ManifestStore.@Nullable Head findHead(Archive store) {
        Manifest committed = catalog.getManifest();
        long number = committed.getNumber();
        if (mayWrite && catalog.hasManifest()) {
            Manifest hint = ManifestStore.readHint(store);
            if (hint != null
                    && hint.getNumber() >= number - 1
                    && !ManifestStore.hasManifest(store, hint.getNumber() + 1)) {
                return new ManifestStore.Head(hint.getNumber(), hint);
            }
        }
        return ManifestStore.findHead(store);
    }

    private boolean isInLineage(ManifestStore.@Nullable Head head) {
        if (head == null) {
            return true;
        }
        Manifest manifest = head.manifest();
        return head.number() <= catalog.getManifest().getNumber()
                && (manifest == null || catalog.isInLineage(Manifests.createSummary(manifest)));
    }
}
