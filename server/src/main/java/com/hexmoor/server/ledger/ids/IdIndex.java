package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.files.SnapshotFile;
import com.hexmoor.server.messages.IdStatus;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maps every id that a ledger has seen to the position of its first use, in bounded memory. A filter proves an id absent
 * from the recent claims, and intervals prove it absent from the older ones. What they cannot prove becomes a cold check,
 * which reads files in the background. docs/ids.md describes the design.
 *
 * <p>One thread at a time may use it. The methods from {@link #prefetchAll} to {@link #startCheck}
 * touch nothing outside the index, so a worker may call them. Only opening waits for the disk on the calling thread.
 */
public final class IdIndex {
    // The results of a lookup, besides a position.
    public static final long NOT_FOUND = 0;
    public static final long UNAVAILABLE = -1;

    // The results of a claim, besides a position. A negative one requires a cold check.
    public static final long FRESH = 0;
    private static final long MAY_BE_FILTERED = -1;
    private static final long MAY_BE_UNFILTERED = -2;

    // The archive counts as stalled if this many operations wait for it, or one has waited this long.
    private static final int STALLED_CHECK_COUNT = 256;
    private static final long STALLED_CHECK_NANOS = 500_000_000;
    /** Fewer hot ids take too little memory to be worth a pause, however small the buffers and partitions. */
    static final int MIN_BACKLOG_ENTRY_COUNT = 4096;

    /**
     * Figures for metrics and benchmarks. The counters start at opening.
     *
     * @param hotCount the ids that the filter covers
     * @param coldCount the ids on local disk that it does not cover
     * @param readCount the reads of runs and partitions by cold checks and lookups
     * @param damagedCount the reads that found an archived object missing or damaged
     */
    public record Statistics(
            int runCount,
            long filterBytes,
            long hotCount,
            long coldCount,
            int intervalCount,
            int unarchivedFileCount,
            long checkCount,
            long readCount,
            long damagedCount,
            long writtenBytes) {}

    private final NodeRuntime runtime;
    private final IdRecords records;
    private final IdLimits limits;
    private final IdDirectory directory;
    private final IdFilter filter;
    private final IdRunJobs jobs;
    private final IdTiers tiers;
    private final @Nullable IdArchive archive;
    private final SealedFiles sealedFiles;
    private final IdPartitions partitions;
    private final IdBuffers buffers;
    private final IdFilterRebuilder rebuilder;
    private final ColdCheckRunner runner;
    private final ColdChecks checks;
    private final RetriedPartitions retriedPartitions = new RetriedPartitions();
    private final CachedSearch cachedSearch;
    private final ReadAheadChecks readAhead;
    private final @Nullable IdArchiveMonitor monitor;
    private final ArchivedIntervals archivedIntervals;
    private final ClaimDigests digests;
    private final DigestBuilder digestBuilder;
    private final IdFileScrubber scrubber;
    /** The budget at opening, which sets the limit on domains. A later, temporary decrease must not merge them for good. */
    private final long initialMemoryBytes;

    private long memoryBytes;
    /** The part of memoryBytes that the domains have taken from the filter and the buffers. */
    private long domainBytes;

    private int clusterVersion;
    private IdView view;
    /** The state hash without the claims since opening. */
    private long baseStateHash;

    /** The parts of the checkpoint in progress that have not completed. */
    private int checkpointPartCount;

    // A node calls many mostly idle indexes in each turn, and inspecting all their parts would miss the cache.
    private final int maintenanceClaimCount;
    private long newClaimCount;
    private boolean needsMaintenance = true;
    private long nextMaintenanceNanos;

    /** Opens a node's only index. */
    public IdIndex(
            NodeRuntime runtime,
            int ledger,
            String path,
            byte @Nullable [] manifest,
            long memoryBytes,
            IdRecords records) {
        this(runtime, ledger, path, manifest, memoryBytes, records, new IdCheckQueues(runtime), null);
    }

    /**
     * Opens exactly the content of manifest (nothing if it is null), and deletes the other files in path. It reads only
     * the runs that the filter covers.
     */
    public IdIndex(
            NodeRuntime runtime,
            int ledger,
            String path,
            byte @Nullable [] manifest,
            long memoryBytes,
            IdRecords records,
            IdCheckQueues checkQueues,
            @Nullable LedgerObjects objects) {
        this.runtime = runtime;
        this.records = records;
        this.memoryBytes = memoryBytes;
        initialMemoryBytes = memoryBytes;
        clusterVersion = runtime.getCluster().layout().clusterVersion();
        limits = IdLimits.create(runtime, memoryBytes);
        maintenanceClaimCount =
                Math.clamp(Math.min(limits.bufferEntryCount() / 8, limits.partitionPositions() / 64), 1, 4096);
        SipHash clusterHasher = SipHash.create(runtime.getCluster());
        IdManifest stored = manifest == null ? null : new IdManifest(manifest);
        directory = new IdDirectory(runtime, path, stored == null ? clusterHasher : stored.hasher);
        // The default budget can be gigabytes, which are allocated in the background so that they delay no start.
        boolean isPreallocated = runtime.getCluster().settings().isSet(SettingKeys.ID_MEMORY_PERCENT);
        filter = new IdFilter(limits.filterBytes(), isPreallocated);
        jobs = new IdRunJobs(directory, limits);
        var verifier = new IntervalVerifier(directory);
        tiers = new IdTiers(
                directory, jobs, new HotDomains(runtime, directory, verifier, limits), limits, filter.getMaxBitCount());
        archive = objects == null ? null : new IdArchive(runtime, objects, directory);
        sealedFiles = new SealedFiles(runtime, directory, archive);
        partitions = new IdPartitions(ledger, directory, jobs, tiers, verifier, limits, sealedFiles::addFile);
        buffers = new IdBuffers(directory.queue, partitions, limits.bufferEntryCount());
        rebuilder = new IdFilterRebuilder(directory.queue, filter, tiers, buffers, jobs);
        digests = new ClaimDigests(runtime, directory);
        runner = new ColdCheckRunner(
                runtime,
                ledger,
                checkQueues,
                records,
                digests,
                directory,
                sealedFiles,
                retriedPartitions,
                archive,
                limits);
        checks = new ColdChecks(runner, records, this::claimFresh);
        cachedSearch = new CachedSearch(tiers, partitions, retriedPartitions);
        readAhead = new ReadAheadChecks(runtime, tiers);
        archivedIntervals = new ArchivedIntervals(directory.queue, partitions);
        digestBuilder = new DigestBuilder(runtime, records, directory, archivedIntervals, digests);
        monitor = archive == null ? null : new IdArchiveMonitor(runtime, archive);
        try {
            if (stored != null) {
                restoreManifest(stored);
                verifier.verifyManifest(stored);
            }
            sealedFiles.open(partitions.getSealedPosition());
            filter.load(tiers.getFilteredRuns(), tiers.getFilteredCount(), runtime.getWorkers());
        } catch (CorruptDataException exception) {
            directory.close();
            throw exception;
        }
        view = new IdView(tiers, partitions);
        scrubber = new IdFileScrubber(runtime, directory, sealedFiles, tiers, digests, partitions.getSealedPosition());
        records.setArchivedOutcomes(position -> {
            ClaimDigest digest = digests.findDigest(position);
            return digest == null ? Outcome.UNDECIDED : digest.outcome;
        });
    }

    /**
     * Reads the files of a snapshot, and throws {@link CorruptDataException} unless they have exactly the ids of manifest.
     *
     * @param openFile returns a handle that this method closes, or null if the snapshot lacks the name
     */
    public static void verifySnapshot(byte[] manifest, Function<String, @Nullable DiskFile> openFile) {
        new IdManifest(manifest)
                .verifyFiles(
                        name -> {
                            DiskFile handle = openFile.apply(name);
                            return handle == null ? null : new IdFile(name, handle);
                        },
                        true);
    }

    /** Returns the function of space, high and low that gives {@link IdKey#hash}. */
    public SipHash getHasher() {
        return directory.hasher;
    }

    /**
     * Returns an order-independent hash of the claims, and of the calls of {@link #claim} that have claimed nothing. A cold check moves
     * a term from the second set to the first, so correct replicas have equal values after the same operations.
     */
    public long getStateHash() {
        return baseStateHash + buffers.getClaimHash();
    }

    /** Makes the scrub read every run now. Damage is thrown from {@link #doWork}. */
    public void verifyRuns() {
        scrubber.expediteRuns();
        needsMaintenance = true;
    }

    /** Replaces the function with which flushes check {@link IdKey#hash}, for a caller that does not use {@link #getHasher}. */
    public void setKeyHasher(IdHasher hasher) {
        partitions.keyHasher = hasher;
    }

    /** Loads the memory that claiming the first count hashes needs, and overwrites them. The caller must consume the result. */
    public long prefetchAll(long[] hashes, int count) {
        readAhead.addClaims(count);
        return buffers.getActive().prefetchAll(hashes, count) + filter.prefetchAll(hashes, count);
    }

    /**
     * Claims the fields of an {@link IdKey} for position if memory proves them unused, and returns {@link #FRESH}. Otherwise
     * it returns the position of their first use, or a negative number if the caller must call {@link #startCheck}.
     */
    public long claim(long hash, long space, long high, long low, long position) {
        long result = findInMemory(hash, space, high, low, !filter.add(hash));
        if (result == FRESH) {
            buffers.getActive().add(hash, space, high, low, position);
            newClaimCount++;
        } else {
            baseStateHash += IdKey.hashClaim(space, high, low, position);
        }
        return result;
    }

    /**
     * Continues a claim with the result of a search ahead of execution, and with the page cache. Returns {@link #FRESH} if key is unused,
     * the position of a candidate whose record may claim another key, or else claimResult.
     *
     * @param claimResult the negative number that {@link #claim} has just returned
     */
    public long searchWithoutWaiting(IdKey key, long position, long claimResult) {
        if (checks.hasLeader(key.hash(), key.space(), key.high(), key.low())) {
            return claimResult;
        }
        boolean mayBeFiltered = claimResult == MAY_BE_FILTERED;
        ReadAheadChecks.Search search = readAhead.findResult(key, position);
        if (search != null && search.getOriginal() != null) {
            return claimResult;
        }
        long result = search != null && search.provesAbsence(mayBeFiltered)
                ? CachedSearch.ABSENT
                : cachedSearch.findCandidate(key, mayBeFiltered);
        return result == CachedSearch.ABSENT ? FRESH : result == CachedSearch.UNKNOWN ? claimResult : result;
    }

    /** Returns the decided first use of key, if a search ahead of the execution of position has found one. */
    public IdRecords.@Nullable Original findKnownOriginal(IdKey key, long position) {
        ReadAheadChecks.Search search = readAhead.findResult(key, position);
        return search == null ? null : search.getOriginal();
    }

    /** Claims a key that {@link #claim} has left open at position, and that is known to be unused. */
    public void claimFresh(IdKey key, long position) {
        baseStateHash -= IdKey.hashClaim(key.space(), key.high(), key.low(), position);
        filter.add(key.hash());
        buffers.getActive().add(key.hash(), key.space(), key.high(), key.low(), position);
        newClaimCount++;
    }

    /**
     * Starts a cold check, whose result {@link #deliverChecks} reports.
     *
     * @param claimResult what {@link #claim} returned, other than {@link #FRESH}
     * @param payload the operation, which the index keeps
     */
    public void startCheck(IdKey key, long position, long claimResult, byte[] payload) {
        readAhead.addSlowClaim();
        addCheck(new ColdCheck(key, position, payload, null), claimResult);
    }

    public ReadAheadChecks getReadAhead() {
        return readAhead;
    }

    /** Starts a search if the claim of a later operation at position would need one. Positions must ascend. */
    public void startReadAhead(IdKey key, long position, Supplier<byte[]> copyPayload) {
        long result = findInMemory(key.hash(), key.space(), key.high(), key.low(), filter.mayContain(key.hash()));
        if (result < 0
                ? !checks.hasLeader(key.hash(), key.space(), key.high(), key.low())
                : result != FRESH && !records.isInMemory(result)) {
            addCheck(readAhead.addSearch(key, position, copyPayload.get()), result);
        }
    }

    /** Passes the position of key's first use, {@link #NOT_FOUND} or {@link #UNAVAILABLE} to onResult, now or later. */
    public void lookUp(IdKey key, BooleanSupplier isCancelled, LongConsumer onResult) {
        long result = findInMemory(key.hash(), key.space(), key.high(), key.low(), filter.mayContain(key.hash()));
        if (result >= 0) {
            onResult.accept(result == FRESH ? NOT_FOUND : result);
        } else {
            addCheck(new ColdCheck(key, 0, new byte[0], new PositionLookup(isCancelled, onResult)), result);
        }
    }

    /** Finds the first use of key and compares it with payload. */
    public void findOriginal(IdKey key, byte[] payload, IdLookup lookup) {
        long result = findInMemory(key.hash(), key.space(), key.high(), key.low(), filter.mayContain(key.hash()));
        if (result == FRESH) {
            lookup.onResult(null);
        } else {
            addCheck(new ColdCheck(key, 0, payload, lookup), result);
        }
    }

    public boolean hasPendingChecks() {
        return checks.hasChecks();
    }

    /** Returns whether an operation waits for the archive or for a retry. */
    public boolean hasSlowChecks() {
        return checks.hasChecks() && runner.getSlowCount() > 0;
    }

    /** Returns whether a check is slow, or has waited so long for the local disk that siblings should be asked. */
    public boolean hasOverdueChecks(long nowNanos) {
        return hasSlowChecks() || checks.getDelayNanos(nowNanos) > ColdChecks.OVERDUE_NANOS;
    }

    /** Returns the first maxCount positions of such operations after afterPosition. */
    public long[] listSlowChecks(long afterPosition, int maxCount) {
        return checks.streamSlowPositions(runtime.getNanoTime())
                .filter(position -> position > afterPosition)
                .limit(maxCount)
                .toArray();
    }

    /** Reports such operations by results from another replica, in which an empty original means a fresh id. */
    public void completeChecks(Map<Long, Optional<IdRecords.Original>> originalsByPosition, IdCheckListener listener) {
        checks.startAdded(runtime.getNanoTime());
        checks.completeChecks(originalsByPosition, listener, runtime.getNanoTime());
    }

    /** Reports each finished cold check once, also those that a restored manifest held, and returns their number. */
    public int deliverChecks(IdCheckListener listener) {
        if (!checks.hasChecks() || runner.finished.isEmpty()) {
            return 0;
        }
        checks.startAdded(runtime.getNanoTime());
        int deliveredCount = checks.deliverResults(listener);
        needsMaintenance |= buffers.isActiveFull();
        return deliveredCount;
    }

    /**
     * Makes the claims and the undelivered cold checks so far durable, and later passes a manifest of exactly those to
     * onDurable. One checkpoint may be in progress at a time.
     */
    public void checkpoint(Consumer<byte[]> onDurable) {
        if (checkpointPartCount > 0) {
            throw new IllegalStateException("the previous checkpoint of the id index is still in progress");
        }
        var manifest = new ByteWriter().writeVarint(IdManifest.VERSION);
        directory.hasher.encode(manifest);
        manifest.writeLong(getStateHash());
        checks.startAdded(runtime.getNanoTime());
        checks.encode(manifest);
        checkpointPartCount = 2;
        needsMaintenance = true;
        Runnable onPartCompleted = () -> {
            if (--checkpointPartCount == 0) {
                onDurable.accept(manifest.toByteArray());
            }
        };
        buffers.flushAll(() -> {
            tiers.encode(manifest);
            digests.encode(manifest);
            archivedIntervals.getOrderedIds().encode(manifest);
            sealedFiles.encode(manifest, partitions.getSealedPosition());
            partitions.finishManifest(manifest, onPartCompleted);
            updateView();
            directory.syncFiles(
                    Stream.concat(
                                    view.files.stream(),
                                    digests.getFiles().stream().map(DigestFile::file))
                            .toList(),
                    onPartCompleted);
        });
        // The completion makes the runtime call doWork, even if the caller already has in this turn.
        directory.queue.execute(() -> {});
    }

    /** Reports that the last manifest is durable, so that files that only older ones need may be deleted. */
    public void confirmCheckpoint() {
        directory.confirmManifest();
        sealedFiles.confirmManifest();
    }

    /** Opens the files that the last confirmed manifest needs, except those that it expects in the archive. */
    public List<SnapshotFile> openSnapshotFiles() {
        Function<String, DiskFile> openArchived = archive == null ? null : archive.createObjectOpener();
        return Stream.concat(directory.getConfirmedNames().stream(), sealedFiles.listSnapshotNames().stream())
                .map(name -> directory.openSnapshotFile(name, openArchived))
                .toList();
    }

    /** Returns null without an archive. */
    public @Nullable ArchivedIdFiles getArchivedFiles() {
        return archive == null ? null : new IdBackfill(directory, sealedFiles, archive, () -> view);
    }

    /**
     * Starts the background work that is due, and returns the time by which to call it, and {@link #deliverChecks}, again.
     * Call it after claims, lookups and background completions.
     *
     * @throws CorruptDataException if a background task found a local file damaged
     */
    public long doWork(long nowNanos) {
        if (needsMaintenance || newClaimCount >= maintenanceClaimCount || nowNanos >= nextMaintenanceNanos) {
            nextMaintenanceNanos = runMaintenance(nowNanos);
        }
        if (!checks.hasChecks()) {
            return nextMaintenanceNanos;
        }
        checks.startAdded(nowNanos);
        nextMaintenanceNanos = Math.min(nextMaintenanceNanos, sealedFiles.getNextRoundNanos());
        long deadlineNanos = Math.min(nextMaintenanceNanos, runner.doWork(nowNanos, view));
        return runner.finished.isEmpty() ? deadlineNanos : nowNanos;
    }

    /** Returns true while local background work is so far behind that the caller should stop claiming. */
    public boolean isBacklogged() {
        boolean mayBeBehind = needsMaintenance || newClaimCount >= maintenanceClaimCount;
        return (mayBeBehind
                        && getHotCount() >= MIN_BACKLOG_ENTRY_COUNT
                        && (buffers.isBacklogged() || tiers.isBacklogged() || filter.isFarBehind(getHotCount())))
                || (checks.hasChecks() && runner.getLocalCount() > limits.runningCheckCount());
    }

    /** Returns how long the oldest unfinished cold check has waited; 0 if there is none. */
    public long getCheckDelayNanos(long nowNanos) {
        return checks.getDelayNanos(nowNanos);
    }

    /** Returns how long cold checks have been waiting for the local disk. An outage of the archive does not count. */
    public long getLocalCheckDelayNanos() {
        return checks.hasChecks() ? runner.getLocalDelayNanos(runtime.getNanoTime()) : 0;
    }

    /** Also probes the archive, if it alone has the records of some unordered or unsealed ids. */
    public IdStatus pollStatus() {
        if (monitor == null) {
            return IdStatus.NONE;
        }
        // The history announces a deletion without a call of this index.
        needsMaintenance |= records.getDeletionPosition() > digests.getPosition();
        long nowNanos = runtime.getNanoTime();
        boolean isStalled = hasSlowChecks()
                && (runner.getSlowCount() >= STALLED_CHECK_COUNT
                        || checks.getDelayNanos(nowNanos) > STALLED_CHECK_NANOS);
        boolean needsProbe = records.getLocalPosition() > partitions.getSealedPosition()
                || (records.getLocalPosition() > 0
                        && partitions.getLocalIntervals().getCount() > 0);
        return new IdStatus(
                Math.max(pollArchivedIntervals().position(), records.getDeletionPosition()),
                (needsProbe && monitor.pollOutage(nowNanos)) || isStalled,
                records.getLocalPosition() > digests.getPosition());
    }

    /** Returns intervals that cover the ids whose checks may need the archive. */
    public IdCover pollArchivedIntervals() {
        updateView();
        return archivedIntervals.pollCover(view, records.getDeletionPosition());
    }

    /** Changes the budget of the filter and the buffers, which adapt in the background. */
    public void setMemoryBytes(long newMemoryBytes) {
        memoryBytes = newMemoryBytes;
        IdLimits newLimits = IdLimits.create(runtime, Math.max(memoryBytes / 4, memoryBytes - domainBytes));
        filter.setMemoryBytes(newLimits.filterBytes());
        tiers.setFilterBitCount(filter.getMaxBitCount());
        buffers.setCapacity(newLimits.bufferEntryCount());
        needsMaintenance = true;
    }

    /** Returns whether the filter still exceeds the budget of {@link #setMemoryBytes}. */
    public boolean isShrinking() {
        return filter.isOversized();
    }

    public Statistics getStatistics() {
        return new Statistics(
                tiers.getFilteredRuns().size() + tiers.getColdRuns().size(),
                filter.getAllocatedBytes(),
                getHotCount(),
                IdRunList.countEntries(tiers.getColdRuns()),
                partitions.getCatalog().intervals().getCount(),
                sealedFiles.getUnarchivedCount(),
                checks.getStartedCount(),
                runner.getReadCount() + cachedSearch.getReadCount(),
                archive == null ? 0 : archive.getDamagedCount(),
                jobs.getWrittenBytes());
    }

    /** Abandons background work. No file is created or deleted after this returns. */
    public void close() {
        scrubber.close();
        if (monitor != null) {
            monitor.close();
        }
        runner.close();
        digestBuilder.close();
        digests.close();
        sealedFiles.close();
        directory.close();
        jobs.close();
        tiers.hotDomains.close();
        partitions.close();
        directory.queue.releaseAfterTasks(view::release);
        closeRetriedPartitions(Long.MAX_VALUE);
    }

    private void closeRetriedPartitions(long throughPosition) {
        retriedPartitions
                .removeThrough(throughPosition)
                .forEach(file -> directory.queue.releaseAfterTasks(file::release));
    }

    private void restoreManifest(IdManifest manifest) {
        baseStateHash = manifest.stateHash;
        manifest.checks.forEach(checks::add);
        tiers.openRuns(manifest);
        digests.openFiles(manifest);
        archivedIntervals.restoreOrderedIds(manifest.orderedIds);
        sealedFiles.restoreProgress(manifest.progress);
        partitions.restoreState(manifest);
        manifest.verifyFiles(directory::openIfPresent, false);
    }

    private long findInMemory(long hash, long space, long high, long low, boolean passesFilter) {
        if (passesFilter) {
            long position = buffers.findPosition(hash, space, high, low);
            if (position != 0 || tiers.getVersion() > 0) {
                return position != 0 ? position : MAY_BE_FILTERED;
            }
        }
        long domain = IdKey.getDomain(space, high, low);
        // The view may be stale, but so is the filter: it drops keys only in a rebuild, which starts with a current
        // view.
        boolean isCovered = view.sealedIntervals.contains(domain, high, low) || view.mayBeCold(domain, high, low);
        return isCovered || checks.hasLeader(hash, space, high, low) ? MAY_BE_UNFILTERED : FRESH;
    }

    private void addCheck(ColdCheck check, long memoryResult) {
        check.mayBeFiltered = memoryResult == MAY_BE_FILTERED;
        if (memoryResult > 0) {
            check.setOriginalPosition(memoryResult);
        }
        checks.add(check);
    }

    private long getHotCount() {
        return tiers.getFilteredCount() + buffers.getEntryCount();
    }

    private long runMaintenance(long nowNanos) {
        directory.queue.throwIfCorrupt();
        tiers.hotDomains.queue.throwIfCorrupt();
        newClaimCount = 0;
        updateDomainBudget();
        updateView();
        sealIfDue();
        buffers.startFlushIfDue();
        tiers.startMerges(partitions.getNumber(buffers.getLatestPosition()), partitions.getLocalIntervals());
        closeRetriedPartitions(records.getLocalPosition());
        sealedFiles.doWork(nowNanos, records.getLocalPosition());
        digests.doWork();
        digestBuilder.startStepIfDue(nowNanos, view, buffers.getFlushedPosition());
        long deadlineNanos = Math.min(
                rebuilder.doWork(nowNanos, getHotCount()),
                jobs.queueSteps(nowNanos, buffers.isFlushUrgent(), tiers.isMergeUrgent()));
        deadlineNanos = Math.min(deadlineNanos, scrubber.doWork(nowNanos));
        if (archive != null) {
            archive.logFailures(nowNanos);
        }
        needsMaintenance = rebuilder.isRunning()
                || buffers.isFlushing()
                || partitions.isSealing()
                || tiers.isEvicting()
                || digestBuilder.isRunning()
                || !jobs.isIdle()
                || sealedFiles.isRoundRunning()
                || scrubber.isExpedited();
        return Math.min(deadlineNanos, sealedFiles.getNextRoundNanos());
    }

    /** Charges the domains in steps of an eighth of the budget, because each change can rebuild the filter. */
    private void updateDomainBudget() {
        int newClusterVersion = runtime.getCluster().layout().clusterVersion();
        if (newClusterVersion != clusterVersion) {
            clusterVersion = newClusterVersion;
            partitions.setDomainLimit(
                    IdLimits.create(runtime, initialMemoryBytes).domainCount());
        }
        if (partitions.estimateDomainBytes() > domainBytes + memoryBytes / 8) {
            domainBytes = partitions.estimateDomainBytes();
            setMemoryBytes(memoryBytes);
        }
    }

    private void updateView() {
        if (view.version != tiers.getVersion()) {
            directory.queue.releaseAfterTasks(view::release);
            view = new IdView(tiers, partitions);
        }
    }

    private void sealIfDue() {
        long duePosition = partitions.findDuePosition(buffers.getLatestPosition(), checks.getOldestPosition());
        if (duePosition > 0 && buffers.isFlushedThrough(duePosition)) {
            partitions.startSeal();
        }
    }
}
