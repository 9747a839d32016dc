package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the candidates for a batch of cold checks, on one background thread. */
final class ColdSearch {
    /** The reads of runs and partitions in the last batch. */
    int readCount;

    /** Whether one of them has missed the page cache. */
    boolean hasMissedCache;

    /** The last batch's reads of each sealed file. */
    final Map<SealedName, Integer> sealedReadCounts = new TreeMap<>();

    private final IdDirectory directory;
    private final SealedFiles sealedFiles;
    private final RetriedPartitions retriedPartitions;
    private final LruCache<IdSummary> summaries;
    private final @Nullable IdArchive archive;

    /** The most pages that one request to the archive reads. */
    private final int maxRangePageCount;

    private final IdEntries entries = new IdEntries();

    /** Without archive, a check that needs it ends in {@link ColdCheck.State#ARCHIVE_SEARCH}. */
    ColdSearch(
            IdDirectory directory,
            SealedFiles sealedFiles,
            RetriedPartitions retriedPartitions,
            LruCache<IdSummary> summaries,
            @Nullable IdArchive archive,
            int maxRangePageCount) {
        this.maxRangePageCount = Math.max(2, maxRangePageCount);
        this.directory = directory;
        this.sealedFiles = sealedFiles;
        this.retriedPartitions = retriedPartitions;
        this.summaries = summaries;
        this.archive = archive;
    }

    void findCandidates(IdView view, List<ColdCheck> checks) {
        readCount = 0;
        sealedReadCounts.clear();
        hasMissedCache = false;
        for (ColdCheck check : checks) {
            check.clearCandidates();
            check.viewPosition = view.sealedPosition;
            check.state = ColdCheck.State.SEARCH;
        }
        searchRuns(view.filteredRuns, select(checks, check -> check.mayBeFiltered));
        searchRuns(view.coldRuns, select(checks, check -> check.mayBeCold(view)));
        List<ColdCheck> sealed = select(checks, check -> check.isIn(view.sealedIntervals));
        for (IdFile file : view.openSummaries) {
            if (!sealed.isEmpty()) {
                IdSummary summary = summaries.get(file.name);
                searchSummary(summary == null ? decodeSummary(file.name, file.readAll()) : summary, sealed);
                sealed = select(sealed, _ -> true);
            }
        }
        for (ColdCheck check : checks) {
            if (check.state == ColdCheck.State.SEARCH || isSatisfied(check)) {
                check.state = check.hasCandidates() ? ColdCheck.State.MATCH : ColdCheck.State.DONE;
            }
        }
    }

    private static boolean isSatisfied(ColdCheck check) {
        return check.hasCandidates() && !check.isExhaustive;
    }

    private static List<ColdCheck> select(List<ColdCheck> checks, Predicate<ColdCheck> isSelected) {
        List<ColdCheck> selected = new ArrayList<>();
        for (ColdCheck check : checks) {
            if (!isSatisfied(check) && isSelected.test(check)) {
                selected.add(check);
            }
        }
        return selected;
    }

    /** Starts with the runs that had the most recent matches. */
    private void searchRuns(List<IdRun> runs, List<ColdCheck> checks) {
        if (checks.isEmpty()) {
            return;
        }
        // Other threads change the scores, so the sort uses a copy.
        long[] order = new long[runs.size()];
        Arrays.setAll(order, index -> (long) -runs.get(index).file().matchScore << Integer.SIZE | index);
        Arrays.sort(order);
        for (long scoreAndIndex : order) {
            IdRun run = runs.get((int) scoreAndIndex);
            int initialCount = checks.size();
            searchFile(run.file(), run.layout(), checks);
            checks.removeIf(ColdSearch::isSatisfied);
            run.file().matchScore = run.file().matchScore * 7 / 8 + 64 * (initialCount - checks.size());
        }
    }

    private void searchSummary(IdSummary summary, List<ColdCheck> checks) {
        for (IdSummary.Child child : summary.children().reversed()) {
            long lastPosition = child.name().getLastPosition();
            List<ColdCheck> covered =
                    select(checks, check -> check.skippedPosition < lastPosition && check.isIn(child.intervals()));
            if (covered.isEmpty()) {
                continue;
            }
            IdLayout layout = child.layout();
            boolean isSearched;
            if (layout == null) {
                IdSummary loaded = loadSummary(child.name());
                isSearched = loaded != null;
                if (loaded != null) {
                    searchSummary(loaded, covered);
                }
            } else {
                isSearched = searchPartition(child, layout, covered);
            }
            if (!isSearched) {
                for (ColdCheck check : covered) {
                    check.archivedFilePosition =
                            check.state == ColdCheck.State.ARCHIVE_SEARCH ? check.archivedFilePosition : lastPosition;
                    check.state = ColdCheck.State.ARCHIVE_SEARCH;
                }
            }
        }
    }

    /** Returns false if the partition is unavailable. */
    private boolean searchPartition(IdSummary.Child partition, IdLayout layout, List<ColdCheck> checks) {
        SealedName name = partition.name();
        sealedReadCounts.merge(name, checks.size(), Integer::sum);
        IdFile file = openLocalCopy(name);
        if (file != null) {
            try {
                searchFile(file, layout, checks);
                if (checks.stream().anyMatch(check -> check.isUrgent() && check.hasCandidates())) {
                    retriedPartitions.addPartition(new IdRun(file, layout), partition.intervals());
                }
                return true;
            } finally {
                file.release();
            }
        }
        if (archive == null) {
            return false;
        }
        try {
            searchObject(archive.openObject(name), name.text(), layout, checks);
            return true;
        } catch (ArchiveException | CorruptDataException exception) {
            archive.reportFailure(exception);
            return false;
        }
    }

    /** Returns null if the summary is unavailable. */
    private @Nullable IdSummary loadSummary(SealedName name) {
        IdSummary cached = summaries.get(name.text());
        if (cached != null) {
            return cached;
        }
        sealedReadCounts.merge(name, 1, Integer::sum);
        IdFile file = openLocalCopy(name);
        if (file != null) {
            try {
                return decodeSummary(name.text(), file.readAll());
            } finally {
                file.release();
            }
        }
        if (archive == null) {
            return null;
        }
        try {
            return decodeSummary(name.text(), archive.readAll(name));
        } catch (ArchiveException | CorruptDataException exception) {
            archive.reportFailure(exception);
            return null;
        }
    }

    private @Nullable IdFile openLocalCopy(SealedName name) {
        IdFile file = directory.openIfPresent(name.text());
        if (file == null && !sealedFiles.isArchived(name)) {
            throw new CorruptDataException("file " + name.text() + " is missing, and is not archived");
        }
        return file;
    }

    private IdSummary decodeSummary(String name, byte[] bytes) {
        IdSummary summary = IdSummary.decode(bytes, name);
        summaries.put(name, summary);
        return summary;
    }

    /** Starts all reads that miss the page cache before it waits for the first, so that the disk has a deep queue. */
    private void searchFile(IdFile file, IdLayout layout, List<ColdCheck> checks) {
        List<ColdCheck> uncached = new ArrayList<>();

        for (ColdCheck check : checks) {
            if (!trySearchPages(file.cachedPages, file.name, layout, check)) {
                file.handle.prefetch(getPage(layout, check) * IdLayout.PAGE_BYTES, IdLayout.PAGE_BYTES);
                check.hasMissedCache = true;
                hasMissedCache = true;
                uncached.add(check);
            }
        }
        searchPages(file, file.name, layout, uncached);
    }

    /** A request costs more than a megabyte of its data, so the checks of nearby pages share one. */
    private void searchObject(IdLayout.PageReader object, String name, IdLayout layout, List<ColdCheck> checks) {
        checks.sort(Comparator.comparingLong(check -> getPage(layout, check)));
        for (int start = 0, end = 0; start < checks.size(); start = end) {
            long firstPage = getPage(layout, checks.get(start));
            while (end < checks.size() && getPage(layout, checks.get(end)) + 2 <= firstPage + maxRangePageCount) {
                end++;
            }
            long endPage = Math.min(layout.pageCount, getPage(layout, checks.get(end - 1)) + 2);
            long rangeOffset = firstPage * IdLayout.PAGE_BYTES;
            var range = new byte[(int) Math.max(0, endPage - firstPage) * IdLayout.PAGE_BYTES];
            object.read(rangeOffset, range, range.length);
            IdLayout.PageReader reader = (offset, target, length) -> {
                if (offset + length <= rangeOffset + range.length) {
                    System.arraycopy(range, (int) (offset - rangeOffset), target, 0, length);
                } else {
                    object.read(offset, target, length);
                }
            };
            searchPages(reader, name, layout, checks.subList(start, end));
        }
    }

    private static long getKey(ColdCheck check) {
        return check.key.hash() >>> IdSource.KEY_SHIFT;
    }

    private static long getPage(IdLayout layout, ColdCheck check) {
        return getKey(check) / layout.pageKeySpan;
    }

    private void searchPages(IdLayout.PageReader reader, String name, IdLayout layout, List<ColdCheck> checks) {
        IdLayout.PageSource source = (offset, target, length) -> {
            reader.read(offset, target, length);
            return true;
        };
        checks.forEach(check -> trySearchPages(source, name, layout, check));
    }

    private boolean trySearchPages(IdLayout.PageSource source, String name, IdLayout layout, ColdCheck check) {
        int blockCount = layout.findKey(source, name, getKey(check), entries);
        if (blockCount == IdLayout.REFUSED) {
            return false;
        }
        readCount += blockCount;
        for (int index = 0; index < entries.count; index++) {
            check.addCandidate(entries.values[index] >>> IdSource.TAG_BITS);
        }
        return true;
    }
}
