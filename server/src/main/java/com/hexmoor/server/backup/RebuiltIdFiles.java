package com.hexmoor.server.backup;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.archive.ArchivedSnapshot;
import com.hexmoor.server.ledger.ids.IdKey;
import com.hexmoor.server.ledger.ids.IdPartitionBuilder;
import com.hexmoor.server.ledger.ids.SnapshotIds;
import com.hexmoor.server.objects.ByteArrayFile;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.ObjectSource;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.scheduling.rules.IdKeys;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Supplies a lost id file from the newest snapshot of a tree, or builds a lost partition again from its records. */
record RebuiltIdFiles(LedgerSource source) implements ObjectSource {
    @Override
    public boolean offerCopy(ObjectRef ref, Predicate<DiskFile> consumer) {
        TreeEntry snapshot = source.tree().findLast(EntryKind.SNAPSHOT);
        String name = ref.key().substring(ref.key().lastIndexOf('/') + 1);
        if (snapshot == null || !(SnapshotIds.isPartition(name) || SnapshotIds.isSummary(name))) {
            return false;
        }
        Optional<ObjectRef> snapshotFile =
                snapshot.objects().stream().filter(ref::hasSameContent).findFirst();
        if (snapshotFile.isPresent()) {
            return consumer.test(source.reader().open(snapshotFile.orElseThrow()));
        }
        try {
            IdPartitionBuilder builder = new SnapshotIds(
                            new ArchivedSnapshot(snapshot, source.reader()).readIdManifest())
                    .createPartitionBuilder(name, summaryName -> readSummary(snapshot, summaryName));
            if (builder == null) {
                return false;
            }
            addClaims(builder);
            ByteWriter content = builder.buildContent();
            return content != null && consumer.test(new ByteArrayFile(content.toByteArray()));
        } catch (LostHistoryException | CorruptDataException loss) {
            return false;
        }
    }

    private byte[] readSummary(TreeEntry snapshot, String name) {
        Stream<ObjectRef> archivedFiles =
                source.tree().streamEntries(EntryKind.ID_FILE).flatMap(entry -> entry.objects().stream());
        return Stream.concat(snapshot.objects().stream(), archivedFiles)
                .filter(ref -> ref.key().contains(name))
                .findFirst()
                .map(source.reader()::readAll)
                .orElseThrow(() -> new CorruptDataException("the tree has no id file with name=" + name));
    }

    private void addClaims(IdPartitionBuilder builder) {
        var operation = new Operation();
        var space = new AtomicLong();
        source.visitRecords(builder.getFirstPosition() - 1, builder.getLastPosition(), record -> {
            if (!record.isMark()) {
                space.setPlain(IdKeys.getSpace(record.decodeOperation(operation), operation));
            }
            // An operation whose id is in use only on another ledger claims it on this one.
            if (record.isMark() ? record.getIdResult().isEmpty() : Outcome.isFirstUse(record.outcome)) {
                builder.addClaim(
                        new IdKey(0, space.getPlain(), IdKeys.getHigh(operation), IdKeys.getLow(operation)),
                        record.position);
            }
        });
    }
}
