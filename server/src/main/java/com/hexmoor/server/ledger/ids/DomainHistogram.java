package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.messages.IdRanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One domain's ids in one partition, in buckets of ids that are equal after a right shift. Adding an id is one probe of a
 * small hash table, and the shift grows to bound the buckets. Each bucket knows its lowest and highest id, so together
 * they cover every id.
 */
final class DomainHistogram {
    static final int ID_BITS = 128;
    /** Enough buckets to judge the order of a single sequence. */
    private static final int SEQUENCE_BUCKET_COUNT = 64;
    /** Roughly the number of fair coin tosses that random ids must win to be taken for ordered ones. */
    private static final int MIN_EVIDENCE_BITS = 24;

    private static final int MAX_BUCKET_EVIDENCE_BITS = 4;
    private static final int MIN_TRANSIENT_ID_COUNT = 24;

    private static final class Bucket {
        long minHigh;
        long minLow;
        long maxHigh;
        long maxLow;
        long minIdPosition;
        long maxIdPosition;
        long firstPosition;
        long lastPosition;
        long idCount = 1;

        Bucket(long high, long low, long position) {
            minHigh = maxHigh = high;
            minLow = maxLow = low;
            minIdPosition = maxIdPosition = firstPosition = lastPosition = position;
        }

        void addId(long high, long low, long position) {
            if (IdInterval.compareIds(high, low, maxHigh, maxLow) > 0) {
                maxHigh = high;
                maxLow = low;
                maxIdPosition = position;
            } else if (IdInterval.compareIds(high, low, minHigh, minLow) < 0) {
                minHigh = high;
                minLow = low;
                minIdPosition = position;
            }
            firstPosition = Math.min(firstPosition, position);
            lastPosition = Math.max(lastPosition, position);
            idCount++;
        }

        Bucket join(Bucket next) {
            var joined = new Bucket(minHigh, minLow, minIdPosition);
            joined.addId(next.maxHigh, next.maxLow, next.maxIdPosition);
            joined.firstPosition = Math.min(firstPosition, next.firstPosition);
            joined.lastPosition = Math.max(lastPosition, next.lastPosition);
            joined.idCount = idCount + next.idCount;
            return joined;
        }

        /** Returns the least shift at which this and next are one bucket. */
        int getJoiningShift(Bucket next) {
            return minHigh == next.minHigh
                    ? IdLayout.countBits(minLow ^ next.minLow)
                    : Long.SIZE + IdLayout.countBits(minHigh ^ next.minHigh);
        }

        /** Returns whether its ids rose with their positions, or were all claimed in a part of the domain's positions. */
        boolean isOrdered(long domainPositionSpan) {
            long span = lastPosition - firstPosition;
            return (idCount > 1 && 4 * (maxIdPosition - minIdPosition) >= 3 * span)
                    || (idCount >= MIN_TRANSIENT_ID_COUNT && 4 * span <= 3 * domainPositionSpan);
        }
    }

    final long domain;
    private final SipHash hasher;

    private @Nullable Bucket[] table = new Bucket[4];
    private int lastSlot;
    private int bucketCount;
    private int shift;
    private long highMask;
    private long lowMask;
    /** The bucket count at which to look for buckets that add no information. */
    private int compactionBucketCount = 4 * SEQUENCE_BUCKET_COUNT;

    DomainHistogram(long domain, int initialShift, SipHash hasher) {
        this.hasher = hasher;
        this.domain = domain;
        setShift(IdRanges.isRandomDomain(domain) ? ID_BITS : initialShift);
    }

    /** Returns a histogram of {@link IdRanges#EVERY_DOMAIN} that counts idCount ids. */
    static DomainHistogram createForEveryDomain(long idCount, SipHash hasher) {
        var bucket = new Bucket(0, 0, 0);
        bucket.addId(-1, -1, 0);
        bucket.idCount = idCount;
        var histogram = new DomainHistogram(IdRanges.EVERY_DOMAIN, ID_BITS, hasher);
        histogram.fillTable(List.of(bucket));
        return histogram;
    }

    static DomainHistogram decode(ByteReader in, SipHash hasher) {
        var histogram = new DomainHistogram(in.readSignedVarint(), in.readVarintAsInt(), hasher);
        List<Bucket> buckets = new ArrayList<>();
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            long firstPosition = in.readVarint();
            var bucket = new Bucket(in.readLong(), in.readLong(), firstPosition + in.readVarint());
            bucket.maxHigh += in.readSignedVarint();
            bucket.maxLow += in.readSignedVarint();
            bucket.maxIdPosition = firstPosition + in.readVarint();
            bucket.firstPosition = firstPosition;
            bucket.lastPosition = firstPosition + in.readVarint();
            bucket.idCount = in.readVarint();
            buckets.add(bucket);
        }
        histogram.fillTable(buckets);
        return histogram;
    }

    void encode(ByteWriter out) {
        out.writeSignedVarint(domain).writeVarint(shift).writeVarint(bucketCount);
        for (Bucket bucket : listBuckets()) {
            long first = bucket.firstPosition;
            out.writeVarint(first).writeLong(bucket.minHigh).writeLong(bucket.minLow);
            out.writeVarint(bucket.minIdPosition - first);
            out.writeSignedVarint(bucket.maxHigh - bucket.minHigh).writeSignedVarint(bucket.maxLow - bucket.minLow);
            out.writeVarint(bucket.maxIdPosition - first).writeVarint(bucket.lastPosition - first);
            out.writeVarint(bucket.idCount);
        }
    }

    /** Adds an id that was not added before, and returns the change in the bucket count. */
    int addId(long high, long low, long position) {
        Bucket bucket = table[lastSlot];
        // Neighboring claims mostly share a bucket, which spares the keyed hash.
        if (bucket == null || !isInBucket(bucket, high, low)) {
            lastSlot = findSlot(high, low);
            bucket = table[lastSlot];
        }
        if (bucket != null) {
            bucket.addId(high, low, position);
            return 0;
        }
        int previousCount = bucketCount++;
        table[lastSlot] = new Bucket(high, low, position);
        if (bucketCount >= compactionBucketCount) {
            int intervalCount =
                    IdIntervals.cover(listIntervals(), Integer.MAX_VALUE).getCount();
            coarsen(SEQUENCE_BUCKET_COUNT + 2 * intervalCount);
            compactionBucketCount = 4 * Math.max(SEQUENCE_BUCKET_COUNT, bucketCount);
        } else if (2 * bucketCount > table.length) {
            fillTable(listBuckets());
        }
        return bucketCount - previousCount;
    }

    int getBucketCount() {
        return bucketCount;
    }

    /** Returns a shift with which the next partition can start, instead of finding it again. It decays if too coarse. */
    int suggestShift() {
        return bucketCount >= SEQUENCE_BUCKET_COUNT / 4 ? Math.max(0, shift - 1) : 0;
    }

    /** Raises the shift as little as leaves at most maxBucketCount buckets. */
    void coarsen(int maxBucketCount) {
        if (bucketCount > maxBucketCount) {
            List<Bucket> buckets = sortBuckets();
            setShift(listJoiningShifts(buckets)[bucketCount - 1 - maxBucketCount]);
            fillTable(joinBuckets(buckets, shift));
        }
    }

    List<IdInterval> listIntervals() {
        return listBuckets().stream()
                .map(bucket -> new IdInterval(
                        domain, bucket.minHigh, bucket.minLow, bucket.maxHigh, bucket.maxLow, bucket.idCount))
                .toList();
    }

    /**
     * Returns whether the ids form ascending sequences, so that future ids will lie outside their intervals. Clock skew
     * hides the order at fine shifts, and prefixes hide it at coarse ones, so one shift that shows it suffices.
     */
    boolean isOrdered() {
        List<Bucket> buckets = sortBuckets();
        Bucket whole = buckets.stream().reduce(Bucket::join).orElseThrow();
        for (int nextShift :
                Arrays.stream(listJoiningShifts(buckets)).distinct().toArray()) {
            long orderedCount = 0;
            long evidenceBits = 0;
            for (Bucket bucket : buckets) {
                if (bucket.isOrdered(whole.lastPosition - whole.firstPosition)) {
                    orderedCount += bucket.idCount;
                    evidenceBits += Math.min(bucket.idCount - 1, MAX_BUCKET_EVIDENCE_BITS);
                }
            }
            if (4 * orderedCount >= 3 * whole.idCount && evidenceBits >= MIN_EVIDENCE_BITS) {
                return true;
            }
            buckets = joinBuckets(buckets, nextShift);
        }
        return false;
    }

    /** Returns whether both halves of the ids start with many different bytes, as those of hashes do. */
    boolean looksRandom() {
        long[] idCounts = new long[2 * 256];
        for (Bucket bucket : listBuckets()) {
            idCounts[(int) (bucket.minHigh >>> 56)] += bucket.idCount;
            // The first two bits of the low half are a UUID's variant.
            idCounts[256 + (int) (bucket.minLow << 2 >>> 56)] += bucket.idCount;
        }
        long idCount = Arrays.stream(idCounts).sum() / 2;
        return Arrays.stream(idCounts).allMatch(count -> 4 * count < idCount);
    }

    /** Returns the joining shifts of all neighbors, in ascending order. */
    private static int[] listJoiningShifts(List<Bucket> sorted) {
        int[] shifts = new int[sorted.size() - 1];
        Arrays.setAll(shifts, index -> sorted.get(index).getJoiningShift(sorted.get(index + 1)));
        Arrays.sort(shifts);
        return shifts;
    }

    private static List<Bucket> joinBuckets(List<Bucket> sorted, int shift) {
        List<Bucket> joined = new ArrayList<>();
        for (Bucket bucket : sorted) {
            boolean isSame = !joined.isEmpty() && joined.getLast().getJoiningShift(bucket) <= shift;
            joined.add(isSame ? joined.removeLast().join(bucket) : bucket);
        }
        return joined;
    }

    private void setShift(int newShift) {
        shift = newShift;
        lowMask = shift >= Long.SIZE ? 0 : -1L << shift;
        highMask = shift == ID_BITS ? 0 : -1L << Math.max(0, shift - Long.SIZE);
    }

    /** Returns the slot of the id's bucket, or the free slot for it. */
    private int findSlot(long high, long low) {
        int slot = (int) hasher.hashLongs(domain, high & highMask, low & lowMask) & (table.length - 1);
        for (Bucket bucket = table[slot]; bucket != null; bucket = table[slot]) {
            if (isInBucket(bucket, high, low)) {
                break;
            }
            slot = (slot + 1) & (table.length - 1);
        }
        return slot;
    }

    private boolean isInBucket(Bucket bucket, long high, long low) {
        return (((bucket.minHigh ^ high) & highMask) | ((bucket.minLow ^ low) & lowMask)) == 0;
    }

    private void fillTable(List<Bucket> buckets) {
        lastSlot = 0;
        bucketCount = buckets.size();
        table = new Bucket[8 * Integer.highestOneBit(bucketCount)];
        buckets.forEach(bucket -> table[findSlot(bucket.minHigh, bucket.minLow)] = bucket);
    }

    private List<Bucket> listBuckets() {
        List<Bucket> buckets = new ArrayList<>(bucketCount);
        for (Bucket bucket : table) {
            if (bucket != null) {
                buckets.add(bucket);
            }
        }
        return buckets;
    }

    private List<Bucket> sortBuckets() {
        List<Bucket> buckets = listBuckets();
        buckets.sort((left, right) -> IdInterval.compareIds(left.minHigh, left.minLow, right.minHigh, right.minLow));
        return buckets;
    }
}
