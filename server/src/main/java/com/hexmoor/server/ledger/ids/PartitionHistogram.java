package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.messages.IdRanges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The distribution of an unsealed partition's ids, from which sealing derives its intervals. */
final class PartitionHistogram {
    /** A partition is worth a file of its own if one id in this many is ordered. */
    private static final int MIN_ORDERED_SHARE = 8;

    /**
     * A partition's ids, split into those that need not stay on local disk and the others.
     *
     * @param unorderedTags the tags of exactly the unordered ids
     */
    record Classification(List<IdInterval> ordered, List<IdInterval> unordered, BitSet unorderedTags) {}

    private Long2ObjectHashMap<DomainHistogram> byDomain = new Long2ObjectHashMap<>();
    private List<DomainHistogram> domains = new ArrayList<>();
    private final Long2LongHashMap initialShifts = new Long2LongHashMap(-1);
    private final int maxBucketCount;
    private final SipHash hasher;
    private int bucketCount;
    private @Nullable DomainHistogram lastDomain;

    /** Holds at most maxBucketCount buckets, and one more for each domain. */
    PartitionHistogram(int maxBucketCount, SipHash hasher, @Nullable PartitionHistogram previous) {
        this.hasher = hasher;
        this.maxBucketCount = maxBucketCount;
        if (previous != null) {
            previous.domains.forEach(domain -> initialShifts.put(domain.domain, domain.suggestShift()));
        }
    }

    static long countIds(List<IdInterval> intervals) {
        return intervals.stream().mapToLong(IdInterval::idCount).sum();
    }

    static PartitionHistogram decode(ByteReader in, int maxBucketCount, SipHash hasher) {
        var histogram = new PartitionHistogram(maxBucketCount, hasher, null);
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            histogram.addDomain(DomainHistogram.decode(in, hasher));
        }

        return histogram;
    }

    void encode(ByteWriter out) {

        out.writeVarint(domains.size());
        domains.forEach(domain -> domain.encode(out));
    }

    void addId(long domain, long high, long low, long position) {

        DomainHistogram histogram = lastDomain;
        if (histogram == null || histogram.domain != domain) {
            histogram = containsEveryId() ? domains.getFirst() : byDomain.get(domain);
            if (histogram == null) {
                histogram = new DomainHistogram(domain, (int) Math.max(0, initialShifts.get(domain)), hasher);
                addDomain(histogram);
            }
            lastDomain = histogram;
        }
        int addedCount = histogram.addId(high, low, position);
        if (addedCount != 0) {
            bucketCount += addedCount;
            limitBuckets();
        }
    }

    int getDomainCount() {
        return domains.size();
    }

    boolean containsEveryId() {
        return domains.size() == 1 && domains.getFirst().domain == IdRanges.EVERY_DOMAIN;
    }

    /** Above maxDomainCount domains, it keeps only the number of ids from now on. They all count as unordered. */
    void limitDomains(int maxDomainCount) {
        if (domains.size() > maxDomainCount) {
            long idCount = countIds(listIntervals());
            byDomain = new Long2ObjectHashMap<>();
            domains = new ArrayList<>();
            bucketCount = 0;
            lastDomain = null;
            addDomain(DomainHistogram.createForEveryDomain(idCount, hasher));
        }
    }

    /** Keeps only the lowest and highest id of domain, which then counts as unordered. */
    void collapseDomain(long domain) {
        initialShifts.put(domain, DomainHistogram.ID_BITS);
        DomainHistogram histogram = byDomain.get(domain);
        if (histogram != null) {

            bucketCount -= histogram.getBucketCount() - 1;
            histogram.coarsen(1);
        }
    }

    List<IdInterval> listIntervals() {
        return domains.stream()
                .flatMap(domain -> domain.listIntervals().stream())
                .toList();
    }

    /**
     * A domain is unordered if its ids do not ascend, or if half of them lie in sealedIntervals, as with more prefixes
     * than intervals. Fresh ids would otherwise have to be looked up in ever more partitions. So is a domain that would raise
     * those of sealedIntervals above maxSealedDomainCount.
     */
    Classification classifyIds(IdIntervals sealedIntervals, int maxSealedDomainCount, LongConsumer onRandomDomain) {
        Set<Long> sealedDomains = sealedIntervals.collectDomains();
        int freeDomainCount = maxSealedDomainCount - sealedDomains.size();
        var unorderedTags = new BitSet();
        for (DomainHistogram domain : domains) {
            List<IdInterval> intervals = domain.listIntervals();
            List<IdInterval> covered = intervals.stream()
                    .filter(interval -> interval.isMidpointIn(sealedIntervals))
                    .toList();
            if (2 * countIds(covered) > countIds(intervals) || !domain.isOrdered()) {
                unorderedTags.set(IdKey.getTag(domain.domain));
                if (domain.looksRandom()) {
                    onRandomDomain.accept(domain.domain);
                }
            } else if (!sealedDomains.contains(domain.domain) && --freeDomainCount < 0) {
                unorderedTags.set(IdKey.getTag(domain.domain));
            }
        }
        List<IdInterval> ordered = new ArrayList<>();
        List<IdInterval> unordered = new ArrayList<>();
        for (DomainHistogram domain : domains) {
            (unorderedTags.get(IdKey.getTag(domain.domain)) ? unordered : ordered).addAll(domain.listIntervals());
        }
        if ((MIN_ORDERED_SHARE - 1) * countIds(ordered) < countIds(unordered)) {
            unorderedTags.set(0, IdSource.TAG_MASK + 1);
            return new Classification(List.of(), listIntervals(), unorderedTags);
        }
        return new Classification(ordered, unordered, unorderedTags);
    }

    private void addDomain(DomainHistogram histogram) {
        byDomain.put(histogram.domain, histogram);
        domains.add(histogram);
        bucketCount += histogram.getBucketCount();
    }

    /** Coarsens the domains that have about as many buckets as the largest. */
    private void limitBuckets() {
        if (bucketCount > maxBucketCount + domains.size()) {
            int largest = domains.stream()
                    .mapToInt(DomainHistogram::getBucketCount)
                    .max()
                    .orElseThrow();
            domains.forEach(domain -> domain.coarsen(largest * 7 / 8));
            bucketCount =
                    domains.stream().mapToInt(DomainHistogram::getBucketCount).sum();
        }
    }
}
