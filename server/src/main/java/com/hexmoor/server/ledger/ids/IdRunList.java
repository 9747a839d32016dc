package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Runs, oldest first, and those among them that a job is reading. */
final class IdRunList {
    final List<IdRun> runs = new ArrayList<>();
    final List<IdRun> mergingRuns = new ArrayList<>();

    static long countEntries(List<IdRun> runs) {
        return runs.stream().mapToLong(run -> run.layout().entryCount).sum();
    }

    static long sumEntryHashes(List<IdRun> runs) {
        return runs.stream().mapToLong(run -> run.layout().entryHash).sum();
    }

    static long countBytes(List<IdRun> runs) {
        return runs.stream().mapToLong(run -> run.layout().getByteCount()).sum();
    }

    /** Returns the layout for entryCount of the entries of runs. With keepsTags, it has tags if that is possible. */
    static IdLayout createMergedLayout(List<IdRun> runs, long entryCount, boolean keepsTags, int fileId) {
        long firstPosition =
                runs.stream().mapToLong(run -> run.layout().firstPosition).min().orElseThrow();
        long lastPosition =
                runs.stream().mapToLong(run -> run.layout().lastPosition).max().orElseThrow();
        boolean hasTags = keepsTags
                && runs.stream().allMatch(run -> run.layout().hasTags)
                && lastPosition - firstPosition < IdLayout.TAGGED_POSITION_LIMIT;
        return new IdLayout(entryCount, firstPosition, lastPosition, hasTags, fileId);
    }

    void openRuns(List<IdManifest.Run> stored, IdDirectory directory) {
        stored.forEach(run -> runs.add(new IdRun(directory.openLiveFile(run.name()), run.layout())));
    }

    void encode(ByteWriter out) {
        out.writeVarint(runs.size());
        runs.forEach(run -> run.layout().encode(out.writeString(run.file().name)));
    }

    /**
     * Returns the longest suffix whose total size is at least ratio times its largest run, so an entry is rewritten once
     * for each such factor of growth. A run counts as at least minEntryCount. The suffix is limited to spareBytes,
     * because the inputs of a merge stay until a later checkpoint.
     */
    List<IdRun> selectMergeInputs(int ratio, long minEntryCount, long spareBytes) {
        int firstIndex = runs.size();
        long total = 0;
        long largest = 0;
        long byteCount = 0;
        for (int index = runs.size() - 1; index >= 0 && !mergingRuns.contains(runs.get(index)); index--) {
            byteCount += runs.get(index).layout().getByteCount();
            if (byteCount > spareBytes) {
                break;
            }
            long size = Math.max(minEntryCount, runs.get(index).layout().entryCount);
            total += size;
            largest = Math.max(largest, size);
            // The tolerance lets ratio runs of nearly equal size qualify.
            firstIndex = 2 * total >= (2L * ratio - 1) * largest ? index : firstIndex;
        }
        return List.copyOf(runs.subList(firstIndex, runs.size()));
    }
}
