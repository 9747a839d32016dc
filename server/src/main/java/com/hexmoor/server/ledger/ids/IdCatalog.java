package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * An immutable tree of summaries, which finds the sealed partitions that may hold an id. Each level has one open summary,
 * a local file that is replaced as it gains children. A full one is sealed, and becomes a child on the next level.
 *
 * @param intervals covers the ordered ids of all partitions
 * @param openSummaries by level, starting with the one whose children are partitions
 */
record IdCatalog(IdIntervals intervals, List<IdFile> openSummaries) {
    static final IdCatalog EMPTY = new IdCatalog(IdIntervals.EMPTY, List.of());

    private static final int FAN_OUT = 8;

    void encode(ByteWriter out) {
        intervals.encode(out);
        out.writeVarint(openSummaries.size());
        openSummaries.forEach(file -> out.writeString(file.name));
    }

    /**
     * Returns the catalog with one more partition. It runs on the background thread.
     *
     * @param uniqueName the prefix for the new open summaries' names
     * @param createdFiles receives the new open and sealed summaries
     */
    IdCatalog addPartition(
            IdSummary.Child partition,
            int intervalLimit,
            IdDirectory directory,
            String uniqueName,
            List<IdFile> createdFiles) {
        List<IdFile> summaries = new ArrayList<>();
        IdSummary.Child carried = partition;
        for (int level = 0; carried != null; level++) {
            List<IdSummary.Child> children = new ArrayList<>();
            if (level < openSummaries.size()) {
                IdFile previous = openSummaries.get(level);
                children.addAll(
                        IdSummary.decode(previous.readAll(), previous.name).children());
            }
            children.add(carried);
            carried = null;
            if (children.size() == FAN_OUT) {
                carried = sealSummary(children, intervalLimit, directory, uniqueName + ".tmp");
                createdFiles.add(directory.openFile(carried.name().text()));
                children.clear();
            }
            byte[] content = new IdSummary(children).encode();
            summaries.add(
                    writeSummary(content, directory, IdFileVerifier.getOpenSummaryName(uniqueName, content, level)));
            createdFiles.add(summaries.getLast());
        }
        openSummaries.stream().skip(summaries.size()).forEach(summaries::add);
        return new IdCatalog(intervals.addAll(partition.intervals().asList(), intervalLimit), summaries);
    }

    private static IdSummary.Child sealSummary(
            List<IdSummary.Child> children, int intervalLimit, IdDirectory directory, String temporaryName) {
        IdFile file = writeSummary(new IdSummary(children).encode(), directory, temporaryName);
        var name = SealedName.create(
                children.getFirst().name().getFirstPosition(),
                children.getLast().name().getLastPosition(),
                file,
                SealedName.SUMMARY);
        file.release();
        directory.renameFile(temporaryName, name.text());
        List<IdInterval> parts = children.stream()
                .flatMap(child -> child.intervals().asList().stream())
                .toList();
        return new IdSummary.Child(name, IdIntervals.cover(parts, intervalLimit), null);
    }

    private static IdFile writeSummary(byte[] bytes, IdDirectory directory, String name) {
        IdFile file = directory.createFile(name);
        file.handle.write(0, bytes, 0, bytes.length);
        return file;
    }
}
