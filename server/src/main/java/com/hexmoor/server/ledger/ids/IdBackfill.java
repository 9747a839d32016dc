package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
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
    public void setPendingCopyFilter(Predicate<String> isCopyPending) {
        archive.isCopyPending = isCopyPending;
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
    public List<String> listLostKeys(List<String> rootNames, Predicate<String> isArchived) {
        List<String> lostKeys = new ArrayList<>();
        for (String text : findMissingFiles(rootNames, 0)) {
            SealedName name = new SealedName(text);
            String key = archive.getKey(name);
            if (!isArchived.test(key)) {
                lostKeys.add(key);
            } else if (!name.isPartition()) {
                List<String> childNames = readArchivedChildren(name);
                lostKeys.addAll(childNames == null ? List.of(key) : listLostKeys(childNames, isArchived));
            }
        }
        return lostKeys;
    }

    /** Returns null if the object of summary is damaged. */
    private @Nullable List<String> readArchivedChildren(SealedName summary) {
        try {
            return ChecksummedObjects.retryIfDamaged(() -> listChildren(archive.readAll(summary), summary.text()));
        } catch (CorruptDataException damage) {
            return null;
        }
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
        archive.scrubObject(new SealedName(name));
    }

    @Override
    public void addInstalledFile(String name) {
        sealedFiles.addFile(new SealedName(name));
    }

    private static List<String> listChildren(IdFile summary) {
        return listChildren(summary.readAll(), summary.name);
    }

    private static List<String> listChildren(byte[] summary, String name) {
        return IdSummary.decode(summary, name).children().stream()
                .map(child -> child.name().text())
                .toList();
    }
}
