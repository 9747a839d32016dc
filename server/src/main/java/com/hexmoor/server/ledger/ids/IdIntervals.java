package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.IdRanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** An immutable, bounded set of disjoint intervals that covers a set of ids. An id outside it is certainly not among them. */
public final class IdIntervals {
    public static final IdIntervals EMPTY = new IdIntervals(IdRanges.EMPTY);

    /** An interval's size in the heap. */
    static final int INTERVAL_BYTES = 48;

    /** A gap with room for fewer ids is not worth an interval. */
    private static final double MIN_GAP_SCORE = 16_384;

    private final IdRanges ranges;

    private final long idCount;

    private IdIntervals(IdRanges ranges) {
        this.ranges = ranges;

        idCount = asList().stream().mapToLong(IdInterval::idCount).sum();
    }

    private static IdRanges toRanges(List<IdInterval> sorted) {
        long[] fields = new long[IdRanges.FIELD_COUNT * sorted.size()];
        int offset = 0;
        for (IdInterval interval : sorted) {
            fields[offset++] = interval.domain();
            fields[offset++] = interval.firstHigh();
            fields[offset++] = interval.firstLow();
            fields[offset++] = interval.lastHigh();
            fields[offset++] = interval.lastLow();
            fields[offset++] = interval.idCount();
        }
        return new IdRanges(fields);
    }

    /**
     * Covers parts, which may overlap, with at most limit intervals, or one for each domain if those are more. Domains
     * share the limit equally, so one principal's ids cannot coarsen another's intervals beyond its share.
     */
    static IdIntervals cover(List<IdInterval> parts, int limit) {
        List<List<IdInterval>> domains = new ArrayList<>();
        for (IdInterval part : joinOverlapping(parts)) {
            if (domains.isEmpty() || domains.getLast().getLast().domain() != part.domain()) {
                domains.add(new ArrayList<>());
            }
            domains.getLast().add(part);
        }
        domains.sort(Comparator.comparingInt(List::size));
        List<IdInterval> result = new ArrayList<>();
        for (int index = 0; index < domains.size(); index++) {
            int quota = Math.max(1, (limit - result.size()) / (domains.size() - index));
            closeGaps(domains.get(index), quota, result);
        }
        result.sort(null);
        return new IdIntervals(toRanges(result));
    }

    /** Covers exactly parts, which may overlap. */
    static IdIntervals join(List<IdInterval> parts) {
        return new IdIntervals(toRanges(joinOverlapping(parts)));
    }

    public static IdIntervals decode(ByteReader in) {
        return new IdIntervals(IdRanges.decode(in));
    }

    public void encode(ByteWriter out) {
        ranges.encode(out);
    }

    /** Returns a cover of these intervals and parts. */
    IdIntervals addAll(List<IdInterval> parts, int limit) {
        List<IdInterval> all = asList();
        all.addAll(parts);
        return parts.isEmpty() ? this : cover(all, limit);
    }

    /** Returns these intervals, or one that contains every id if they have more than maxDomainCount domains. */
    IdIntervals limitDomains(int maxDomainCount) {
        return getCount() > maxDomainCount && collectDomains().size() > maxDomainCount
                ? join(List.of(coverEveryId(idCount)))
                : this;
    }

    Set<Long> collectDomains() {
        return asList().stream().map(IdInterval::domain).collect(Collectors.toSet());
    }

    boolean containsEveryId() {
        return ranges.containsEveryId();
    }

    /** Returns false if the id was certainly not evicted. coldTags is incomplete once the intervals no longer name the domains. */
    boolean mayBeCold(BitSet coldTags, long domain, long high, long low) {
        return containsEveryId() || (contains(domain, high, low) && coldTags.get(IdKey.getTag(domain)));
    }

    List<IdInterval> asList() {
        List<IdInterval> intervals = new ArrayList<>();
        long[] fields = ranges.copyFields();
        for (int offset = 0; offset < fields.length; offset += IdRanges.FIELD_COUNT) {
            intervals.add(new IdInterval(
                    fields[offset],
                    fields[offset + 1],
                    fields[offset + 2],
                    fields[offset + 3],
                    fields[offset + 4],
                    fields[offset + 5]));
        }
        return intervals;
    }

    public long getIdCount() {
        return idCount;
    }

    int getCount() {
        return ranges.getCount();
    }

    public boolean contains(long domain, long high, long low) {
        return ranges.contains(domain, high, low);
    }

    /** Returns whether one interval contains all of part. */
    boolean covers(IdInterval part) {
        int index = ranges.findRange(part.domain(), part.firstHigh(), part.firstLow());
        return index >= 0 && index == ranges.findRange(part.domain(), part.lastHigh(), part.lastLow());
    }

    private static IdInterval coverEveryId(long idCount) {
        return new IdInterval(IdRanges.EVERY_DOMAIN, 0, 0, -1, -1, idCount);
    }

    private static List<IdInterval> joinOverlapping(List<IdInterval> parts) {
        if (parts.stream().anyMatch(part -> part.domain() == IdRanges.EVERY_DOMAIN)) {
            return List.of(coverEveryId(PartitionHistogram.countIds(parts)));
        }
        List<IdInterval> disjoint = new ArrayList<>();
        for (IdInterval part : parts.stream().sorted().toList()) {
            boolean overlaps = !disjoint.isEmpty()
                    && disjoint.getLast().domain() == part.domain()
                    && !disjoint.getLast().endsBefore(part.firstHigh(), part.firstLow());
            disjoint.add(overlaps ? disjoint.removeLast().join(part) : part);
        }
        return disjoint;
    }

    /**
     * Estimates how many future ids a gap spares a cold check: those that fit it at the spacing of its denser neighbor.
     * By width alone, the gaps among random outliers would outrank the one that a counter grows into. Between two single
     * ids the spacing is unknown, so such gaps rank lowest among those that are kept, by width.
     */
    private static double scoreGap(IdInterval before, IdInterval after) {
        double spacing = Math.min(before.measureSpacing(), after.measureSpacing());
        double gap = before.measureGap(after);
        return Double.isInfinite(spacing) ? Math.min(gap, MIN_GAP_SCORE + Math.getExponent(gap)) : gap / spacing;
    }

    /** Joins one domain's disjoint, sorted intervals across the lowest-scoring gaps, and appends them to result. */
    private static void closeGaps(List<IdInterval> disjoint, int quota, List<IdInterval> result) {
        List<IdInterval> parts = new ArrayList<>();
        for (IdInterval next : disjoint) {
            IdInterval joined = next;
            while (!parts.isEmpty() && scoreGap(parts.getLast(), joined) < MIN_GAP_SCORE) {
                joined = parts.removeLast().join(joined);
            }
            parts.add(joined);
        }
        if (parts.size() <= quota) {
            result.addAll(parts);
            return;
        }
        // A linked list of the remaining parts. A gap is named by the index of the part before it.
        int count = parts.size();
        int[] nextIndexes = new int[count];
        int[] previousIndexes = new int[count + 1];
        double[] scores = new double[count];
        Arrays.setAll(nextIndexes, index -> index + 1);
        Arrays.setAll(previousIndexes, index -> index - 1);
        var gaps = new TreeSet<>(
                Comparator.<Integer>comparingDouble(index -> scores[index]).thenComparingInt(index -> index));
        for (int index = 0; index < count - 1; index++) {
            scores[index] = scoreGap(parts.get(index), parts.get(index + 1));
            gaps.add(index);
        }
        while (gaps.size() >= quota || (!gaps.isEmpty() && scores[gaps.first()] < MIN_GAP_SCORE)) {
            int index = gaps.removeFirst();
            int removed = nextIndexes[index];
            gaps.remove(removed);
            parts.set(index, parts.get(index).join(parts.get(removed)));
            nextIndexes[index] = nextIndexes[removed];
            previousIndexes[nextIndexes[removed]] = index;
            for (int changed : new int[] {previousIndexes[index], index}) {
                if (changed >= 0 && nextIndexes[changed] < count) {
                    gaps.remove(changed);
                    scores[changed] = scoreGap(parts.get(changed), parts.get(nextIndexes[changed]));
                    gaps.add(changed);
                }
            }
        }
        for (int index = 0; index < count; index = nextIndexes[index]) {
            result.add(parts.get(index));
        }
    }
}
