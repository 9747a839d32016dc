package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A second computation of what the intervals must cover. An id outside them counts as fresh, and they differ between correct replicas, so
 * no sibling can confirm them. Instead, the bytes of each manifest must cover the previous manifest's intervals and every id that was
 * flushed since. After opening, only tasks of the directory's queue use it. Checks throw {@link CorruptDataException}.
 */
final class IntervalVerifier {
    private final IdDirectory directory;
    private final byte[] encodedHasher;
    /** By partition number. */
    private final TreeMap<Long, List<IdInterval>> openIntervals = new TreeMap<>();

    private final List<IdInterval> sealedIntervals = new ArrayList<>();
    private final List<IdInterval> localIntervals = new ArrayList<>();
    private final BitSet coldTags = new BitSet();
    private List<IdSummary.Child> roots = List.of();

    IntervalVerifier(IdDirectory directory) {
        this.directory = directory;
        encodedHasher = encodeHasher(directory.hasher);
    }

    /** Requires the ids of a partition that earlier flushes have added to be in intervals, which the caller has checked against the new ones. */
    void addOpenIds(long partitionNumber, IdIntervals intervals) {
        requireCover(intervals, openIntervals.getOrDefault(partitionNumber, List.of()));
        openIntervals.put(partitionNumber, intervals.asList());
    }

    /** Adds ids that enter the hot runs directly. */
    void addLocalIds(IdIntervals intervals) {
        localIntervals.addAll(intervals.asList());
    }

    /** Adds an eviction of the domains of intervals that have none of retainedTags. */
    void addEviction(IdIntervals intervals, BitSet retainedTags) {
        var tags = new BitSet();
        intervals.asList().forEach(part -> tags.set(IdKey.getTag(part.domain())));
        tags.andNot(retainedTags);
        coldTags.or(tags);
    }

    /** Checks manifest, whose summaries must be local, and makes it the reference for the next one. */
    void verifyManifest(IdManifest manifest) {
        if (!Arrays.equals(encodedHasher, encodeHasher(manifest.hasher))) {
            throw new CorruptDataException("the key of the id hash has changed in memory");
        }
        List<IdSummary.Child> newRoots = manifest.openSummaryNames.stream()
                .flatMap(name -> readChildren(name).stream())
                .toList();

        roots.forEach(root -> verifySubtree(newRoots, root));
        Map<Long, IdIntervals> stored = new TreeMap<>();
        manifest.decodeHistograms(Integer.MAX_VALUE)
                .forEach((number, histogram) -> stored.put(number, IdIntervals.join(histogram.listIntervals())));
        openIntervals.forEach((number, parts) -> {
            long lastPosition = (number + 1) * manifest.partitionPositions;
            if (lastPosition > manifest.sealedPosition) {
                requireCover(stored.getOrDefault(number, IdIntervals.EMPTY), parts);
            } else {
                verifySealedIds(newRoots, lastPosition, parts);
            }
        });
        requireCover(manifest.sealedIntervals, sealedIntervals);
        requireCover(manifest.localIntervals, localIntervals);
        coldTags.andNot(manifest.coldTags);
        if (!coldTags.isEmpty()) {
            throw new CorruptDataException("the evicted id domains have lost tag=" + coldTags.nextSetBit(0));
        }

        roots = newRoots;
        openIntervals.clear();
        stored.forEach((number, intervals) -> openIntervals.put(number, intervals.asList()));
        sealedIntervals.clear();
        sealedIntervals.addAll(manifest.sealedIntervals.asList());
        localIntervals.clear();
        addLocalIds(manifest.localIntervals);
        coldTags.or(manifest.coldTags);
    }

    /** A name identifies its content, so the descendants of previous need no check. */
    private void verifySubtree(List<IdSummary.Child> newRoots, IdSummary.Child previous) {
        List<IdSummary.Child> path = findPath(newRoots, previous.name().getLastPosition(), previous.name()::equals);
        if (path.isEmpty() || !path.getLast().name().equals(previous.name())) {
            throw new CorruptDataException(
                    "the id summaries have lost file " + previous.name().text());
        }
        path.forEach(node -> requireCover(node.intervals(), previous.intervals().asList()));
    }

    /** A domain's ids are found through the summaries if its partition lists the domain, and otherwise in the runs. */
    private void verifySealedIds(List<IdSummary.Child> newRoots, long lastPosition, List<IdInterval> parts) {
        List<IdSummary.Child> path = findPath(newRoots, lastPosition, SealedName::isPartition);
        Set<Long> orderedDomains = new HashSet<>();
        if (!path.isEmpty()) {
            path.getLast().intervals().asList().forEach(part -> orderedDomains.add(part.domain()));
        }
        List<IdInterval> ordered = new ArrayList<>();
        parts.forEach(part -> (orderedDomains.contains(part.domain()) ? ordered : localIntervals).add(part));
        path.forEach(node -> requireCover(node.intervals(), ordered));
        sealedIntervals.addAll(ordered);
    }

    /** Returns the nodes from one of children down to the one that has position and passes isTarget, or none. */
    private List<IdSummary.Child> findPath(
            List<IdSummary.Child> children, long position, Predicate<SealedName> isTarget) {
        for (IdSummary.Child child : children) {
            SealedName name = child.name();
            if (name.getFirstPosition() <= position && position <= name.getLastPosition()) {
                if (isTarget.test(name) || name.isPartition()) {
                    return List.of(child);
                }
                List<IdSummary.Child> descendants = findPath(readChildren(name.text()), position, isTarget);
                return descendants.isEmpty()
                        ? descendants
                        : Stream.concat(Stream.of(child), descendants.stream()).toList();
            }
        }
        return List.of();
    }

    private List<IdSummary.Child> readChildren(String summaryName) {
        IdFile file = directory.openFile(summaryName);
        try {
            return IdSummary.decode(file.readAll(), summaryName).children();
        } finally {
            file.release();
        }
    }

    private static void requireCover(IdIntervals cover, List<IdInterval> parts) {
        for (IdInterval part : parts) {
            if (!cover.covers(part)) {
                throw new CorruptDataException("the id intervals have lost a part of interval=" + part);
            }
        }
    }

    private static byte[] encodeHasher(SipHash hasher) {
        var out = new ByteWriter();
        hasher.encode(out);
        return out.toByteArray();
    }
}
