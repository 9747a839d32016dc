package com.hexmoor.migration;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.ledger.checkpoint.CommonCheckpoints;
import com.hexmoor.server.ledger.lifecycle.ReplicaWriter;
import com.hexmoor.server.objects.ByteArrayFile;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the common checkpoints of an old archive that have the accounts of the replay, under their old keys. */
final class InheritedCheckpoints {
    private final String code;
    private final List<TreeEntry> entries = new ArrayList<>();

    /** Null without an archive, and after it has failed: a checkpoint only makes reads faster, and must not delay an upgrade. */
    private @Nullable Archive archive;

    InheritedCheckpoints(@Nullable Archive archive, String code, ReplicaWriter writer) {
        this.archive = archive;
        this.code = code;
        writer.addCommonPositionListener(this::isPresent, this::addCheckpoint);
    }

    /** Returns the entries that were found since the last call. */
    List<TreeEntry> removeEntries() {
        List<TreeEntry> found = List.copyOf(entries);
        entries.clear();
        return found;
    }

    private boolean isPresent(long position) {
        try {
            return archive != null && archive.getSize(formatKey(position)) != Archive.ABSENT;
        } catch (ArchiveException outage) {
            archive = null;
            return false;
        }
    }

    private void addCheckpoint(long position, ByteString metadata) {
        if (archive == null) {
            return;
        }
        String key = formatKey(position);
        try {
            var file = new ByteArrayFile(archive.readAll(key));
            CommonCheckpoints.readFile(file, key, metadata, _ -> {});
            entries.add(CommonCheckpoints.createEntry(position, metadata, ObjectRef.compute(key, file)));
        } catch (CorruptDataException | MalformedDataException _) {
            // It is damaged, or an abandoned log has written it.
        } catch (ArchiveException failure) {
            archive = failure.getKind() == ArchiveException.Kind.MISSING ? archive : null;
        }
    }

    private String formatKey(long position) {
        return "ledgers/%s/checkpoints/%08x/%016x.accounts".formatted(code, position >>> 34, position);
    }
}
