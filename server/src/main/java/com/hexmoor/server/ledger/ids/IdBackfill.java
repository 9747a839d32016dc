package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.runtime.DiskFile;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds, in the catalog, the archived files that a snapshot has omitted, and installs copies of them. */
final class IdBackfill implements ArchivedIdFiles {
    private final IdDirectory directory;
    private final SealedFiles sealedFiles;
    private final IdArchive archive;
    private final Supplier<IdView> currentView;

    IdBackfill(IdDirectory directory, SealedFiles sealedFiles, IdArchive archive, Supplier<IdView> currentView) {
        this.directory = directory;
        this.sealedFiles = sealedFiles;
        this.archive = archive;
        this.currentView = currentView;
    }

    @Override
    public List<String> listLocalFiles(long throughPosition) {
        return sealedFiles.listOmittedNames(throughPosition);
    }

    @Override
    public void retainAfter(long position) {
        sealedFiles.retainAfter(position);
    }

    @Override
    public List<String> listUnconfirmedFiles() {
        return sealedFiles.listUnconfirmedFiles().stream().map(SealedName::text).toList();
    }

    @Override
    public @Nullable TreeEntry storeFileIfAbsent(String name, LedgerTree tree) {
        var sealedName = new SealedName(name);
        return tree.findEntry(IdArchive.getTreeKey(sealedName)) == null ? archive.storeFile(sealedName) : null;
    }

    @Override
    public boolean isConsistent(TreeEntry entry) {
        var name = new SealedName(entry.name());
        ObjectRef ref = entry.objects().getFirst();
        return SealedName.isValid(entry.name())
                && name.matchesHash(ref.hash())
                && ref.key().equals(archive.getKey(name));
    }

    @Override
    public ObjectRef getObject(String name) {
        return archive.getObject(new SealedName(name));
    }

    @Override
    public void listRootFiles(Consumer<List<String>> onListed) {
        IdView view = currentView.get();
        var names = new ArrayList<String>();
        view.retain();
        directory.queue.execute(
                () -> view.openSummaries.forEach(file -> names.addAll(listChildren(file))),
                () -> onListed.accept(names));
        directory.queue.releaseAfterTasks(view::release);
    }

    @Override
    public List<String> findMissingFiles(List<String> rootNames, long afterPosition) {
        var missingNames = new ArrayList<String>();
        for (String text : rootNames) {
            var name = new SealedName(text);
            if (name.getLastPosition() <= afterPosition) {
                continue;
            }
            try (DiskFile file = openLocalFile(text)) {
                if (file == null && sealedFiles.isArchived(name)) {
                    missingNames.add(text);
                } else if (file != null && !name.isPartition()) {
                    missingNames.addAll(findMissingFiles(listChildren(new IdFile(text, file)), afterPosition));
                }
            }
        }
        return missingNames;
    }

    @Override
    public boolean isMissing(String name) {
        try (DiskFile file = openLocalFile(name)) {
            return file == null && sealedFiles.isArchived(new SealedName(name));
        }
    }

    @Override
    public String getLocalPath(String name) {
        return directory.getPath(name);
    }

    @Override
    public String getArchiveKey(String name) {
        return archive.getKey(new SealedName(name));
    }

    @Override
    public @Nullable DiskFile openLocalFile(String name) {
        IdFile file = SealedName.isValid(name) ? directory.openIfPresent(name) : null;
        return file == null ? null : file.handle;
    }

    @Override
    public boolean installCopy(String name, DiskFile copy, String copyPath) {
        boolean isIntact = new SealedName(name).matchesContent(new IdFile(name, copy), copy.getSize());
        if (isIntact) {
            copy.sync();
            directory.linkFile(copyPath, name);
        }
        return isIntact;
    }

    @Override
    public void repairObject(String name) {
        archive.repairObject(new SealedName(name));
    }

    @Override
    public void addInstalledFile(String name) {
        sealedFiles.addFile(new SealedName(name));
    }

    private static List<String> listChildren(IdFile summary) {
        return IdSummary.decode(summary.readAll(), summary.name).children().stream()
                .map(child -> child.name().text())
                .toList();
    }
}
