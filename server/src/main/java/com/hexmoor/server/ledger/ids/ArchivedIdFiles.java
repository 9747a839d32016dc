package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.runtime.DiskFile;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A replica's archived id partitions and summaries, by file name, as uploads and backfills need them. */
public interface ArchivedIdFiles {
    /** Returns the local files that a snapshot omits and that end at or before throughPosition. For the node thread. */
    List<String> listLocalFiles(long throughPosition);

    /** Keeps the local files that end after position, even if their history is not local. For the node thread. */
    void retainAfter(long position);

    /** Returns the oldest files that no committed tree is known to have. Any thread may call it. */
    List<String> listUnconfirmedFiles();

    /** Stores a local file unless tree has it, and returns its entry if it did. It blocks, and throws ArchiveException. */
    @Nullable
    TreeEntry storeFileIfAbsent(String name, LedgerTree tree);

    /** Returns whether the object of entry has the key and the hash that its name states. */
    boolean isConsistent(TreeEntry entry);

    /** Returns the object of an archived file. It blocks, and throws ArchiveException. */
    ObjectRef getObject(String name);

    /** Passes to onListed the files that no sealed summary names. For the node thread. */
    void listRootFiles(Consumer<List<String>> onListed);

    /**
     * Returns the missing files that end after afterPosition, of rootNames and of the files under their local summaries. It
     * blocks.
     */
    List<String> findMissingFiles(List<String> rootNames, long afterPosition);

    /** Returns whether the replica expects the file in the archive, and has no local copy. It blocks. */
    boolean isMissing(String name);

    String getLocalPath(String name);

    String getArchiveKey(String name);

    /** Returns null if the file is not local. It blocks. */
    @Nullable
    DiskFile openLocalFile(String name);

    /** Durably links copy, which is at copyPath, as name, and returns false instead if it has other content. It blocks. */
    boolean installCopy(String name, DiskFile copy, String copyPath);

    /** Tries to replace the damaged object of a local file. It blocks. */
    void repairObject(String name);

    /** Makes an installed file subject to deletion like any other. For the node thread. */
    void addInstalledFile(String name);
}
