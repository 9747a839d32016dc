package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.SettingConflictException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves claims from buffers into partitions, and seals those. A partition holds the claims of a fixed range of positions.
 * Sealing leaves its ordered ids to the catalog, and passes the others to the hot runs.
 */
final class IdPartitions {
    /** Stands for all partitions whose sealing has started. A claim is this late only if its cold check was stalled. */
    private static final long LATE = -1;
    /** Looking for order in random ids costs more than indexing them, so it is repeated only this rarely. */
    private static final int RANDOM_DOMAIN_PARTITIONS = 256;
    /** A domain of the catalog also takes heap for each child of the open summaries. */
    private static final int SEALED_DOMAIN_WEIGHT = 2;

    private final IdDirectory directory;
    private final IdRunJobs jobs;
    private final IdTiers tiers;
    private final IntervalVerifier verifier;
    private final int intervalLimit;
    /** The same on every replica of the ledger, so that their sealed partitions are equal. */
    private final int partitionFileId;

    private final Consumer<SealedName> onFileSealed;
    /** By partition number. After opening, only tasks of the directory's queue use it. */
    private final TreeMap<Long, PartitionHistogram> histograms = new TreeMap<>();
    /** The last partition in which each domain is taken to be random. Only tasks use it. */
    private final Map<Long, Long> randomDomains = new TreeMap<>();

    private final long partitionPositions;
    private long sealedPosition;
    private IdCatalog catalog = IdCatalog.EMPTY;
    /** Covers the hot and cold runs. Tasks extend it before their runs are added. */
    private volatile IdIntervals localIntervals = IdIntervals.EMPTY;

    /** See {@link IdLimits#domainCount}. */
    private volatile int domainLimit;
    /** The most domains that a histogram or a set of intervals has had since opening. */
    private volatile int peakDomainCount;

    private @Nullable Seal seal;

    /** Computes the keys of flushed ids again. Tests replace it, to use colliding keys. */
    IdHasher keyHasher;
    /** The entry hash of every flushed claim, computed from its id. */
    private long flushedEntryHash;
    /** The entry hash of the sealed partitions, without the entries that runs have too. */
    private long orderedEntryHash;

    IdPartitions(
            int ledger,
            IdDirectory directory,
            IdRunJobs jobs,
            IdTiers tiers,
            IntervalVerifier verifier,
            IdLimits limits,
            Consumer<SealedName> onFileSealed) {
        this.verifier = verifier;
        this.directory = directory;
        this.jobs = jobs;
        this.tiers = tiers;
        this.onFileSealed = onFileSealed;
        partitionFileId = (int) directory.hasher.hashLong(ledger);
        keyHasher = IdHasher.createBatched(directory.hasher);
        intervalLimit = limits.intervalCount();
        domainLimit = limits.domainCount();
        partitionPositions = limits.partitionPositions();
    }

    void restoreState(IdManifest manifest) {
        long storedPositions = manifest.partitionPositions;
        // A replica that is rebuilt with another length would seal partitions that no sibling confirms.
        if (storedPositions != partitionPositions) {
            throw new SettingConflictException(
                    "id_partition_positions=%d cannot change: the id index was created with %d"
                            .formatted(partitionPositions, storedPositions));
        }
        sealedPosition = manifest.sealedPosition;
        catalog = new IdCatalog(
                manifest.sealedIntervals,
                manifest.openSummaryNames.stream().map(directory::openLiveFile).toList());
        localIntervals = manifest.localIntervals.limitDomains(domainLimit);
        flushedEntryHash = manifest.flushedEntryHash;
        orderedEntryHash = manifest.orderedEntryHash;
        histograms.putAll(manifest.decodeHistograms(intervalLimit));
        histograms.values().forEach(histogram -> histogram.limitDomains(domainLimit));
        randomDomains.putAll(manifest.randomDomains);
        tiers.hotDomains.coldTags.or(manifest.coldTags);
        recordDomainCounts();
        recordSealedDomains(catalog);
    }

    void setDomainLimit(int newDomainLimit) {
        domainLimit = newDomainLimit;
    }

    long estimateDomainBytes() {
        return Math.max(0L, peakDomainCount - IdLimits.MIN_DOMAIN_COUNT) * IdLimits.DOMAIN_BYTES;
    }

    /** Completes the manifest in out with the current state, and verifies it, in the background. No flush may be in progress. */
    void finishManifest(ByteWriter out, Runnable onEncoded) {
        out.writeVarint(partitionPositions).writeVarint(sealedPosition);
        out.writeLong(flushedEntryHash).writeLong(orderedEntryHash);
        IdCatalog current = catalog;
        int[] coldTags = tiers.hotDomains.coldTags.stream().toArray();
        directory.queue.execute(
                () -> {
                    current.encode(out);
                    localIntervals.encode(out);

                    out.writeVarint(randomDomains.size());
                    randomDomains.forEach(
                            (domain, lastNumber) -> out.writeLong(domain).writeVarint(lastNumber));
                    out.writeVarint(coldTags.length);
                    Arrays.stream(coldTags).forEach(out::writeVarint);
                    out.writeVarint(histograms.size());
                    histograms.forEach((number, histogram) -> histogram.encode(out.writeVarint(number)));
                    if (localIntervals.containsEveryId()
                            || histograms.values().stream().anyMatch(PartitionHistogram::containsEveryId)) {
                        out.getArray()[0] = IdManifest.EVERY_DOMAIN_VERSION;
                    }
                    IdManifest.appendChecksum(out);
                    var manifest = new IdManifest(out.toByteArray());
                    manifest.verifyEntryHashes();
                    verifier.verifyManifest(manifest);
                },
                onEncoded);
    }

    IdCatalog getCatalog() {
        return catalog;
    }

    IdIntervals getLocalIntervals() {
        return localIntervals;
    }

    /** Returns intervals that cover the hot and cold runs, and the open partitions through position. Only tasks may call it. */
    List<IdInterval> listRunIntervals(long position) {
        List<IdInterval> parts = localIntervals.asList();
        histograms
                .headMap(getNumber(position), true)
                .values()
                .forEach(histogram -> parts.addAll(histogram.listIntervals()));
        return parts;
    }

    /** Classifies the ids of the open partitions through position, as sealing would now. Only tasks may call it. */
    List<PartitionHistogram.Classification> classifyOpenIds(long position, IdIntervals sealedIntervals) {
        return histograms.headMap(getNumber(position), true).values().stream()
                .map(histogram -> histogram.classifyIds(sealedIntervals, getSealedDomainLimit(), _ -> {}))
                .toList();
    }

    boolean isSealing() {
        return seal != null;
    }

    long getSealedPosition() {
        return sealedPosition;
    }

    /** Returns the number of the partition that holds position. */
    long getNumber(long position) {
        return (position - 1) / partitionPositions;
    }

    /**
     * Returns the last position of the partition that is due for sealing, or 0. A partition stays open for a quarter of
     * the next, so that ids which were in flight at its end need no cold check. It waits longer for its own cold checks,
     * without which it might differ from the other replicas' copies.
     */
    long findDuePosition(long latestPosition, long oldestCheckPosition) {
        if (seal != null || tiers.getFirstOpenNumber() == Long.MAX_VALUE) {
            return 0;
        }
        long lastPosition = (tiers.getFirstOpenNumber() + 1) * partitionPositions;
        long delay = oldestCheckPosition <= lastPosition ? 2 * partitionPositions : partitionPositions / 4;
        return latestPosition > lastPosition + delay ? lastPosition : 0;
    }

    /** Seals the partition that is due, once it is not being merged. Its claims must be flushed, and no flush running. */
    void startSeal() {
        IdRunList partition = tiers.getOpenPartition(tiers.getFirstOpenNumber());
        if (partition.mergingRuns.isEmpty()) {
            partition.mergingRuns.addAll(partition.runs);
            var started = new Seal(tiers.getFirstOpenNumber(), List.copyOf(partition.runs));
            seal = started;
            directory.queue.execute(started::classifyIds, started::writeUnorderedRun);
        }
    }

    /** Writes buffer, which must not be empty, as one run for each partition. One flush may be in progress at a time. */
    void startFlush(IdBuffer buffer, Runnable onFlushed) {
        var flush = new Flush(buffer, seal == null ? sealedPosition : seal.lastPosition, onFlushed);
        directory.queue.execute(flush::countClaims, flush::writeRuns);
    }

    void close() {
        Seal abandoned = seal;
        if (abandoned != null) {
            directory.queue.releaseAfterTasks(() -> abandoned.createdFiles.forEach(IdFile::release));
        }
    }

    private PartitionHistogram createHistogram(long number) {
        Map.Entry<Long, PartitionHistogram> previous = histograms.lowerEntry(number);
        var histogram =
                new PartitionHistogram(intervalLimit, directory.hasher, previous == null ? null : previous.getValue());
        randomDomains.keySet().forEach(histogram::collapseDomain);
        return histogram;
    }

    private void extendLocalIntervals(List<IdInterval> parts) {
        IdIntervals extended = localIntervals.addAll(parts, intervalLimit).limitDomains(domainLimit);
        localIntervals = extended;
        recordDomainCounts();
    }

    private int getSealedDomainLimit() {
        return domainLimit / SEALED_DOMAIN_WEIGHT;
    }

    private void recordDomainCounts() {
        recordDomainCount(localIntervals.collectDomains().size());
        histograms.values().forEach(histogram -> recordDomainCount(histogram.getDomainCount()));
    }

    private void recordSealedDomains(IdCatalog sealed) {
        recordDomainCount(
                SEALED_DOMAIN_WEIGHT * sealed.intervals().collectDomains().size());
    }

    private void recordDomainCount(int domainCount) {
        peakDomainCount = Math.max(peakDomainCount, domainCount);
    }

    /** A buffer's claims in one partition. */
    private static final class Part {
        final PartitionHistogram histogram;
        final long firstPosition;
        final long lastPosition;
        long entryCount;
        /** The histogram's, once it has the claims. */
        IdIntervals intervals = IdIntervals.EMPTY;

        Part(PartitionHistogram histogram, long firstPosition, long lastPosition) {
            this.histogram = histogram;
            this.firstPosition = firstPosition;
            this.lastPosition = lastPosition;
        }
    }

    private final class Flush implements IdBuffer.ClaimVisitor {
        private final IdBuffer buffer;
        private final long latePosition;
        private final Runnable onFlushed;
        private final TreeMap<Long, Part> parts = new TreeMap<>();
        private @Nullable Part lastPart;
        private long entryHash;

        Flush(IdBuffer buffer, long latePosition, Runnable onFlushed) {
            this.buffer = buffer;
            this.latePosition = latePosition;
            this.onFlushed = onFlushed;
        }

        void countClaims() {
            entryHash = buffer.verifyClaims(keyHasher);
            buffer.visitClaims(this);
            parts.values().forEach(part -> part.intervals = IdIntervals.join(part.histogram.listIntervals()));
            buffer.visitClaims(this::verifyCoverage);
            parts.forEach((number, part) -> {
                recordDomainCount(part.histogram.getDomainCount());
                if (number == LATE) {
                    verifier.addLocalIds(part.intervals);
                    extendLocalIntervals(part.histogram.listIntervals());
                } else {
                    verifier.addOpenIds(number, part.intervals);
                }
            });
        }

        @Override
        public void visitClaim(long domain, long high, long low, long position) {
            Part part = selectPart(position);
            part.entryCount++;
            part.histogram.addId(domain, high, low, position);
            part.histogram.limitDomains(domainLimit);
        }

        private void verifyCoverage(long domain, long high, long low, long position) {
            if (!selectPart(position).intervals.contains(domain, high, low)) {
                throw new CorruptDataException("the id intervals lack the claim of position=" + position);
            }
        }

        private Part selectPart(long position) {
            Part part = lastPart;
            if (part == null || position < part.firstPosition || position > part.lastPosition) {
                part = parts.computeIfAbsent(position <= latePosition ? LATE : getNumber(position), this::createPart);
                lastPart = part;
            }
            return part;
        }

        void writeRuns() {
            parts.forEach((number, part) -> jobs.startFlush(
                    new IdLayout(
                            part.entryCount,
                            part.firstPosition,
                            part.lastPosition,
                            part.lastPosition - part.firstPosition < IdLayout.TAGGED_POSITION_LIMIT,
                            directory.createFileId()),
                    buffer.selectPositions(part.firstPosition, part.lastPosition),
                    run -> onWritten(number, run)));
        }

        private Part createPart(long number) {
            if (number == LATE) {
                return new Part(new PartitionHistogram(intervalLimit, directory.hasher, null), 1, latePosition);
            }
            PartitionHistogram histogram = histograms.computeIfAbsent(number, _ -> createHistogram(number));
            return new Part(histogram, number * partitionPositions + 1, (number + 1) * partitionPositions);
        }

        private void onWritten(long number, IdRun run) {
            if (number == LATE) {
                tiers.addHotRun(run);
            } else {
                tiers.addOpenRun(number, run);
            }
            parts.remove(number);
            if (parts.isEmpty()) {
                flushedEntryHash += entryHash;
                onFlushed.run();
            }
        }
    }

    /** The steps of sealing one partition, in order. Nothing changes for lookups or manifests until the last. */
    private final class Seal {
        final long lastPosition;
        final List<IdFile> createdFiles = new ArrayList<>();

        private final long number;
        private final List<IdRun> runs;
        private final String summaryName = directory.createNamePrefix();
        private IdCatalog newCatalog = catalog;
        private IdIntervals orderedIntervals = IdIntervals.EMPTY;
        private BitSet unorderedTags = new BitSet();
        private long unorderedCount;

        Seal(long number, List<IdRun> runs) {
            this.number = number;
            this.runs = runs;
            lastPosition = (number + 1) * partitionPositions;
        }

        void classifyIds() {
            randomDomains.values().removeIf(lastNumber -> lastNumber <= number);
            var classification = histograms
                    .firstEntry()
                    .getValue()
                    .classifyIds(newCatalog.intervals(), getSealedDomainLimit(), this::skipDomain);
            orderedIntervals = IdIntervals.cover(classification.ordered(), intervalLimit);
            unorderedTags = classification.unorderedTags();
            unorderedCount = PartitionHistogram.countIds(classification.unordered());
            long idCount = orderedIntervals.getIdCount() + unorderedCount;
            if (idCount != IdRunList.countEntries(runs)) {
                throw new CorruptDataException("the intervals of partition=%d have idCount=%d, expected=%d"
                        .formatted(number, idCount, IdRunList.countEntries(runs)));
            }
            extendLocalIntervals(classification.unordered());
        }

        private void skipDomain(long domain) {
            if (randomDomains.size() < domainLimit) {
                randomDomains.put(domain, number + RANDOM_DOMAIN_PARTITIONS);
            }
            histograms.tailMap(number, false).values().forEach(histogram -> histogram.collapseDomain(domain));
        }

        void writeUnorderedRun() {
            if (orderedIntervals.getCount() == 0) {
                finish(runs);
            } else if (unorderedCount == 0) {
                writePartition(List.of());
            } else {
                jobs.startMerge(
                        createLayout(unorderedCount, true, directory.createFileId()),
                        runs.stream()
                                .map(run -> run.selectTags(unorderedTags::get, jobs.scratch.rangePageCount()))
                                .toList(),
                        run -> writePartition(List.of(run)));
            }
        }

        /** The file holds the unordered ids too, so that it is equal on replicas that classify a domain differently. */
        private void writePartition(List<IdRun> unorderedRuns) {
            jobs.startMerge(
                    createLayout(IdRunList.countEntries(runs), false, partitionFileId),
                    runs,
                    run -> directory.queue.execute(() -> addToCatalog(run), () -> {
                        orderedEntryHash += run.layout().entryHash - IdRunList.sumEntryHashes(unorderedRuns);
                        directory.removeLiveFile(run.file());
                        finish(unorderedRuns);
                    }));
        }

        /** The name identifies verified entries, so a copy with that name needs no comparison with a sibling's. */
        private void addToCatalog(IdRun run) {
            IdRunVerifier.verifyEntries(run.file(), run.layout());
            var name = SealedName.create(run.layout().firstPosition, lastPosition, run.file(), SealedName.PARTITION);
            directory.renameFile(run.file().name, name.text());
            createdFiles.add(directory.openFile(name.text()));
            var child = new IdSummary.Child(name, orderedIntervals, run.layout());
            newCatalog = newCatalog.addPartition(child, intervalLimit, directory, summaryName, createdFiles);
            recordSealedDomains(newCatalog);
        }

        private void finish(List<IdRun> unorderedRuns) {
            for (IdFile file : createdFiles) {
                if (SealedName.isValid(file.name)) {
                    directory.startSync(file);
                    file.release();
                    onFileSealed.accept(new SealedName(file.name));
                } else {
                    directory.addLiveFile(file);
                }
            }
            catalog.openSummaries().stream()
                    .filter(file -> !newCatalog.openSummaries().contains(file))
                    .forEach(directory::removeLiveFile);
            catalog = newCatalog;
            tiers.closePartition(number, unorderedRuns);
            sealedPosition = lastPosition;
            directory.queue.execute(() -> histograms.remove(number));
            seal = null;
        }

        private IdLayout createLayout(long entryCount, boolean hasTags, int fileId) {
            return new IdLayout(entryCount, lastPosition - partitionPositions + 1, lastPosition, hasTags, fileId);
        }
    }
}
