package com.hexmoor.cli.bench;

import com.hexmoor.cli.verify.Fingerprints;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.Request;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** One stream of a built-in workload. Stream s of n sends the transfers numbered s, s + n, s + 2n and so on. */
final class GeneratedTraffic implements Traffic {
    private static final int TRANSFERS_PER_RETRY = 200;
    private static final int TRANSFERS_PER_READ = 20;
    /** A retry follows its original by a log-uniform count of transfers, so it finds it undecided, recent or old. */
    private static final int MAX_RETRY_DISTANCE_BITS = 22;

    private final Population population;
    private final TransferGenerator generator;
    private final @Nullable OrderedIds orderedIds;
    private final int streamIndex;
    private final int streamCount;
    private final SplittableRandom random;
    private final PoissonArrivals arrivals;
    private @Nullable Members members;

    /** With members, the deadlines of the holds that may be retried, in milliseconds from firstMillis. */
    private int[] untilOffsets = {};

    private long firstMillis;
    private long transferCount;
    private boolean isRetryNext;

    GeneratedTraffic(
            Population population,
            long seed,
            long idKey,
            BenchOptions.IdKind idKind,
            int streamIndex,
            int streamCount,
            double totalRate) {
        this.population = population;
        this.generator = new TransferGenerator(population, seed, idKey);
        this.orderedIds = idKind == BenchOptions.IdKind.ORDERED
                ? new OrderedIds(idKey, MAX_RETRY_DISTANCE_BITS, System::currentTimeMillis)
                : null;
        this.streamIndex = streamIndex;
        this.streamCount = streamCount;
        this.random = new SplittableRandom(Fingerprints.appendValue(seed, Fingerprints.mixBits(streamIndex)));
        this.arrivals = new PoissonArrivals(totalRate / streamCount, random.split());
    }

    /** Makes each transfer a hold among newMembers. */
    GeneratedTraffic withHolds(Members newMembers) {
        members = newMembers;
        untilOffsets = new int[1 << MAX_RETRY_DISTANCE_BITS];
        firstMillis = System.currentTimeMillis();
        return this;
    }

    @Override
    public long getDueNanos() {
        return arrivals.getDueNanos();
    }

    @Override
    public int takeTransfer(Operation transfer) {
        if (isRetryNext) {
            isRetryNext = false;
            long distance = random.nextLong(Math.min(transferCount, 1L << random.nextInt(MAX_RETRY_DISTANCE_BITS + 1)));
            return fillTransfer(transferCount - 1 - distance, transfer) | RETRY;
        }
        if (members != null) {
            untilOffsets[(int) (transferCount % untilOffsets.length)] =
                    (int) (System.currentTimeMillis() + Members.HOLD_MILLIS - firstMillis);
        }
        int flags = fillTransfer(transferCount++, transfer);
        arrivals.advanceArrival();
        isRetryNext = transferCount % TRANSFERS_PER_RETRY == 0;
        return transferCount % TRANSFERS_PER_READ == 0 ? flags | WITH_READ : flags;
    }

    @Override
    public Request.AccountKey sampleAccount() {
        return population.sampleAccount(random);
    }

    private int fillTransfer(long indexInStream, Operation transfer) {
        long transferNumber = indexInStream * streamCount + streamIndex;
        boolean hasMaker = generator.fillTransfer(transferNumber, transfer);
        if (orderedIds != null) {
            orderedIds.setId(indexInStream, transferNumber, transfer);
        }
        if (members != null) {
            members.convertToHold(transfer, firstMillis + untilOffsets[(int) (indexInStream % untilOffsets.length)]);
        }
        return hasMaker ? MARKET_MAKER : 0;
    }
}
