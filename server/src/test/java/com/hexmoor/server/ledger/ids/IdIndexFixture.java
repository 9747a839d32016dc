package com.hexmoor.server.ledger.ids;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.ledger.history.HistoryUnavailableException;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.LocalTree;
import com.hexmoor.server.objects.tree.TreeBuilder;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.simulation.ComponentHarness;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import java.util.regex.Matcher;

/** An id index on a simulated machine, with a log of operations against which every answer is checked. */
final class IdIndexFixture implements IdRecords, IdCheckListener {
    static final String DIRECTORY = "USD/ids";
    static final byte[] PAYLOAD = {1, 2, 3};

    record Checkpoint(byte[] manifest, int position, Set<Long> pendingPositions) {}

    private record LoggedClaim(IdKey key, long getPosition, int getOutcome) implements Claim {
        @Override
        public long getTimeMillis() {
            return getPosition / 10;
        }

        @Override
        public long getSpace() {
            return key.space();
        }

        @Override
        public long getHigh() {
            return key.high();
        }

        @Override
        public long getLow() {
            return key.low();
        }

        @Override
        public long hashContent(SipHash hasher) {
            return hasher.hashBytes(PAYLOAD, 0, PAYLOAD.length);
        }
    }

    final ComponentHarness harness;
    final Random random;
    /** The key of each position, from 1 on. */
    final List<IdKey> log = new ArrayList<>();

    final Set<Long> pendingPositions = new TreeSet<>();
    IdIndex index;
    Checkpoint confirmed = new Checkpoint(null, 0, Set.of());
    long localHistoryPosition;
    boolean areRecordsAvailable = true;
    /** The position of a record that the archive has lost, or 0. */
    long lostPosition;

    /** Whether each scan of the claims reads another outcome. */
    boolean hasUnstableOutcomes;

    int recordOutcome = Outcome.COMMITTED;

    /** The outcomes that the index has in its digests, by position. */
    LongToIntFunction archivedOutcomes = _ -> Outcome.UNDECIDED;

    long recordReadCount;

    private final int ledger;
    private final long memoryBytes;
    /** Stands for the log, which keeps the committed root whatever happens to the index's disk. */
    private final SimulatedDisk treeDisk = new SimulatedDisk(new Random(0));

    private final Map<IdKey, Long> firstPositions = new HashMap<>();
    private final Map<List<Long>, Long> hashesByKey = new HashMap<>();
    private LedgerObjects objects;
    private Checkpoint unconfirmed;
    private boolean isCheckpointing;

    IdIndexFixture(long seed, long memoryBytes, Map<String, String> settings) {
        this(seed, 0, memoryBytes, settings);
    }

    IdIndexFixture(long seed, int ledger, long memoryBytes, Map<String, String> settings) {
        this.ledger = ledger;
        harness = new ComponentHarness(seed, settings);
        random = new Random(seed);
        this.memoryBytes = memoryBytes;
        openIndex(confirmed);
    }

    void openIndex(Checkpoint checkpoint) {
        NodeRuntime runtime = harness.getRuntime();
        objects = runtime.getArchive() == null
                ? null
                : new LedgerObjects(runtime.getArchive(), "USD", new LocalTree(treeDisk, "tree"));
        if (objects != null) {
            objects.setDeletionCheck(() -> getArchive().getStoreState() == Archive.StoreState.PERMANENT);
        }
        index = new IdIndex(
                runtime,
                ledger,
                DIRECTORY,
                checkpoint.manifest,
                memoryBytes,
                this,
                new IdCheckQueues(runtime),
                objects);
        index.setKeyHasher((space, high, low) -> hashesByKey.get(List.of(space, high, low)));
        harness.setWork(nowNanos -> {
            index.deliverChecks(this);
            return index.doWork(nowNanos);
        });
        confirmed = checkpoint;
        unconfirmed = null;
        isCheckpointing = false;
        pendingPositions.clear();
        pendingPositions.addAll(checkpoint.pendingPositions);
    }

    void appendToLog(IdKey key) {
        log.add(key);
        hashesByKey.put(List.of(key.space(), key.high(), key.low()), key.hash());
        firstPositions.putIfAbsent(key, (long) log.size());
    }

    void submit(IdKey key) {
        appendToLog(key);
        execute(log.size());
    }

    /** Starts the searches of keys, and submits each after a pause of up to maxPauseNanos and after its search. */
    void submitAfterReadAhead(List<IdKey> keys, long maxPauseNanos) {
        for (int offset = 0; offset < keys.size(); offset++) {
            index.startReadAhead(keys.get(offset), log.size() + offset + 1L, () -> PAYLOAD);
        }
        for (IdKey key : keys) {
            harness.runFor(random.nextLong(maxPauseNanos));
            harness.runUntil(() -> !index.getReadAhead().isSearchingThrough(log.size() + 1L));
            submit(key);
        }
    }

    void submitFresh(IdPattern pattern, int count) {
        for (int remaining = count; remaining > 0; remaining--) {
            submit(pattern.createKey(log.size(), random));
        }
    }

    /** Submits count ids at a rate with which the background work keeps up. */
    void submitSteadily(IdPattern pattern, int count) {
        for (int remaining = count; remaining > 0; remaining -= 100) {
            submitFresh(pattern, 100);
            harness.runFor(Scheduler.SECOND / 4);
        }
        awaitChecks();
    }

    void awaitChecks() {
        harness.runUntil(pendingPositions::isEmpty);
    }

    void completeCheckpoint() {
        startCheckpoint();
        harness.runUntil(() -> !isCheckpointing);
        confirmCheckpoint();
    }

    void runRandomStep(IdPattern pattern, int maxFreshCount) {
        submitFresh(pattern, 1 + random.nextInt(maxFreshCount));
        submit(log.get(random.nextInt(log.size())));
        submit(log.get(log.size() - 1 - random.nextInt(2)));
        IdKey other = log.get(random.nextInt(log.size()));
        // Another id with the same hash.
        submit(new IdKey(other.hash(), -1, other.high(), log.size()));
        if (unconfirmed != null && random.nextBoolean()) {
            confirmCheckpoint();
        } else if (!isCheckpointing && unconfirmed == null && random.nextInt(4) == 0) {
            startCheckpoint();
        }
        harness.runFor(random.nextLong(1L << random.nextInt(16, 32)));
    }

    /** Reopens either manifest that a restart could find, and replays the log after it. */
    void restartAfterPowerLoss() {
        harness.restartAfterPowerLoss();
        openIndex(unconfirmed != null && random.nextBoolean() ? unconfirmed : confirmed);
        for (int position = confirmed.position + 1; position <= log.size(); position++) {
            execute(position);
        }
    }

    long lookUp(IdKey key) {
        List<Long> results = new ArrayList<>();
        index.lookUp(key, () -> false, results::add);
        harness.runUntil(() -> !results.isEmpty());
        return results.getFirst();
    }

    /** Looks up the key of every step-th position. */
    void checkLookups(int step) {
        awaitChecks();
        Map<IdKey, Long> expected = new HashMap<>();
        Map<IdKey, Long> actual = new HashMap<>();
        for (int offset = 0; offset < log.size(); offset += step) {
            IdKey key = log.get(offset);
            expected.put(key, firstPositions.get(key));
            index.lookUp(key, () -> false, position -> actual.put(key, position));
        }
        harness.runUntil(() -> actual.size() == expected.size());
        assertThat(actual.entrySet()).allMatch(entry -> entry.getValue().equals(expected.get(entry.getKey())));
    }

    SimulatedArchive getArchive() {
        return harness.getCluster().getArchive();
    }

    /** Uploads the sealed files as a proposal does, and commits their tree. */
    void commitFiles() {
        if (objects == null) {
            return;
        }
        ArchivedIdFiles files = index.getArchivedFiles();
        LedgerTree tree = objects.getTree();
        TreeBuilder builder = tree.toBuilder();
        try {
            files.listUnconfirmedFiles().stream()
                    .map(name -> files.storeFileIfAbsent(name, tree))
                    .filter(Objects::nonNull)
                    .forEach(builder::put);
        } catch (ArchiveException injected) {
            // The next call uploads the remaining files.
        }
        objects.replaceTree(builder.build(LogCursor.START, 1, tree));
    }

    /** Gives the index every opportunity to upload and delete its sealed files. */
    void runArchiveRounds(boolean commitsFiles) {
        localHistoryPosition = log.size();
        for (int round = 0; round < 3; round++) {
            if (commitsFiles) {
                commitFiles();
            }
            completeCheckpoint();
            harness.runFor(10 * Scheduler.SECOND);
        }
    }

    List<String> listFiles(String extension) {
        return harness.getDisk().listPaths().stream()
                .filter(path -> path.endsWith(extension))
                .toList();
    }

    @Override
    public void onFresh(long position) {
        onRepeat(position, position, 0, Outcome.COMMITTED, true);
    }

    @Override
    public void onRepeat(long position, long originalPosition, long timeMillis, int outcome, boolean hasSameContent) {
        if (!pendingPositions.remove(position)) {
            throw new IllegalStateException("position=" + position + " is not pending");
        }
        checkFirstPosition(position, originalPosition);
    }

    @Override
    public long getLocalPosition() {
        return localHistoryPosition;
    }

    @Override
    public boolean isInMemory(long position) {
        return position > log.size() - 20;
    }

    @Override
    public boolean isSealed(long position) {
        return !isInMemory(position);
    }

    @Override
    public void setArchivedOutcomes(LongToIntFunction findOutcome) {
        archivedOutcomes = findOutcome;
    }

    @Override
    public Matcher getMatcher() {
        return new Matcher() {
            @Override
            public Original matchRecord(long position, IdKey key, byte[] payload) {
                return readKey(position).equals(key) ? new Original(position, 0, recordOutcome, true) : null;
            }

            @Override
            public long visitClaims(long afterPosition, long endPosition, int maxCount, Consumer<Claim> visitor) {
                recordOutcome += hasUnstableOutcomes ? 1 : 0;
                for (long position = afterPosition + 1; position <= endPosition; position++) {
                    requireRecord(position);
                    IdKey key = log.get((int) position - 1);
                    if (firstPositions.get(key) == position) {
                        visitor.accept(new LoggedClaim(key, position, recordOutcome));
                    }
                }
                return endPosition;
            }
        };
    }

    @Override
    public void scan(long maxPosition, BackgroundQueue queue, Consumer<Matcher> task, Runnable onDone) {
        // A request to an archive that does not answer blocks.
        if (areRecordsAvailable || maxPosition == 0) {
            queue.execute(
                    () -> {
                        try {
                            task.accept(getMatcher());
                        } catch (HistoryUnavailableException lostRecord) {
                            // Like a history, this ends the task and reports its completion.
                        }
                    },
                    onDone);
        }
    }

    private void requireRecord(long position) {
        if (position == lostPosition) {
            throw new HistoryUnavailableException("the record at position=" + position + " is lost");
        }
    }

    private IdKey readKey(long position) {
        requireRecord(position);
        recordReadCount++;
        return log.get((int) position - 1);
    }

    private void execute(long position) {
        IdKey key = log.get((int) position - 1);
        index.prefetchAll(new long[] {key.hash()}, 1);
        long result = index.claim(key.hash(), key.space(), key.high(), key.low(), position);
        Original original = result == IdIndex.FRESH ? null : index.findKnownOriginal(key, position);
        if (result < 0 && index.searchWithoutWaiting(key, position, result) == IdIndex.FRESH) {
            index.claimFresh(key, position);
            checkFirstPosition(position, position);
        } else if (original != null) {
            checkFirstPosition(position, original.position());
        } else if (result == IdIndex.FRESH || (result > 0 && isInMemory(result))) {
            checkFirstPosition(position, result == IdIndex.FRESH ? position : result);
        } else {
            index.startCheck(key, position, result, PAYLOAD);
            pendingPositions.add(position);
        }
    }

    private void checkFirstPosition(long position, long firstPosition) {
        long expected = firstPositions.get(log.get((int) position - 1));
        if (firstPosition != expected) {
            throw new IllegalStateException(
                    "position=%d has firstPosition=%d, expected=%d".formatted(position, firstPosition, expected));
        }
    }

    private void startCheckpoint() {
        int position = log.size();
        Set<Long> pending = Set.copyOf(pendingPositions);
        isCheckpointing = true;
        index.checkpoint(manifest -> {
            unconfirmed = new Checkpoint(manifest, position, pending);
            isCheckpointing = false;
        });
    }

    private void confirmCheckpoint() {
        confirmed = unconfirmed;
        unconfirmed = null;
        index.confirmCheckpoint();
    }
}
