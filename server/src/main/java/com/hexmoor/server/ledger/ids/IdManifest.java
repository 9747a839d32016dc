package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** What {@link IdIndex#checkpoint} has encoded, and the checks that a directory has the files which it needs. */
final class IdManifest {
    static final int VERSION = 4;

    /** The version of a manifest with intervals that contain every id, in which an earlier release would find no id. */
    static final int EVERY_DOMAIN_VERSION = 5;

    record Run(String name, IdLayout layout) {}

    final SipHash hasher;
    /** See {@link IdIndex#getStateHash}. */
    final long stateHash;

    final List<ColdCheck> checks;
    /** By partition number. */
    final SortedMap<Long, List<Run>> openRuns = new TreeMap<>();

    final List<Run> hotRuns;
    final List<Run> coldRuns;
    /** See {@link ClaimDigests#getPosition}. */
    final long digestPosition;

    final List<DigestFile.Layout> digestLayouts;
    /** See {@link ArchivedIntervals#getOrderedIds}. */
    final IdIntervals orderedIds;

    final SealedFiles.Progress progress;
    final long partitionPositions;
    final long sealedPosition;
    final long flushedEntryHash;
    final long orderedEntryHash;
    final IdIntervals sealedIntervals;
    final List<String> openSummaryNames;
    final IdIntervals localIntervals;
    /** The last partition in which each domain is taken to be random. */
    final Map<Long, Long> randomDomains = new TreeMap<>();

    final BitSet coldTags = new BitSet();

    private final byte[] bytes;
    private final int histogramsOffset;

    IdManifest(byte[] bytes) {
        var in = new ByteReader(bytes);
        long version = in.readVarint();
        if (version != VERSION && version != EVERY_DOMAIN_VERSION) {
            throw new IllegalStateException("id manifest has format version=%d, expected=%d or %d"
                    .formatted(version, VERSION, EVERY_DOMAIN_VERSION));
        }
        int length = bytes.length - Integer.BYTES;
        if (length < 0 || Bytes.getInt(bytes, length) != computeChecksum(bytes, length)) {
            throw new CorruptDataException("the id manifest fails its checksum");
        }
        this.bytes = bytes;
        hasher = SipHash.decode(in);
        stateHash = in.readLong();
        checks = ColdChecks.decode(in);
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            openRuns.put(in.readVarint(), decodeRuns(in));
        }
        hotRuns = decodeRuns(in);
        coldRuns = decodeRuns(in);
        digestPosition = in.readVarint();
        digestLayouts = decodeList(in, DigestFile.Layout::decode);
        orderedIds = IdIntervals.decode(in);
        progress = new SealedFiles.Progress(in.readVarint(), decodeList(in, SealedName::decode));
        partitionPositions = in.readVarint();
        sealedPosition = in.readVarint();
        flushedEntryHash = in.readLong();
        orderedEntryHash = in.readLong();
        sealedIntervals = IdIntervals.decode(in);
        openSummaryNames = decodeList(in, ByteReader::readString);
        localIntervals = IdIntervals.decode(in);
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            randomDomains.put(in.readLong(), in.readVarint());
        }
        decodeList(in, ByteReader::readVarintAsInt).forEach(coldTags::set);
        histogramsOffset = in.getOffset();
    }

    /** Ends a manifest, which then stays in memory until its checkpoint is certified. */
    static void appendChecksum(ByteWriter out) {
        out.writeInt(computeChecksum(out.getArray(), out.getLength()));
    }

    /** Returns the histograms of the open partitions, by partition number. */
    Map<Long, PartitionHistogram> decodeHistograms(int maxBucketCount) {
        var in = new ByteReader().wrap(bytes, histogramsOffset, bytes.length - histogramsOffset);
        Map<Long, PartitionHistogram> histograms = new TreeMap<>();
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            histograms.put(in.readVarint(), PartitionHistogram.decode(in, maxBucketCount, hasher));
        }
        return histograms;
    }

    /** Throws {@link CorruptDataException} unless the files were written from exactly the claims. It reads no file. */
    void verifyEntryHashes() {
        long entryHash = orderedEntryHash
                + streamRuns().mapToLong(run -> run.layout().entryHash).sum();
        if (entryHash != flushedEntryHash) {
            throw new CorruptDataException(
                    "the id files have entryHash=%x, but their claims have %x".formatted(entryHash, flushedEntryHash));
        }
    }

    /**
     * Throws {@link CorruptDataException} unless every file that is not archived exists, and is the expected one.
     *
     * @param openFile returns null for an absent file
     * @param readsAllPages if false, runs and partitions are checked only by their size and first page
     */
    void verifyFiles(Function<String, @Nullable IdFile> openFile, boolean readsAllPages) {
        verifyEntryHashes();
        new Verification(openFile, readsAllPages).verifyFiles();
    }

    private static int computeChecksum(byte[] bytes, int length) {
        var checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }

    private Stream<Run> streamRuns() {
        return Stream.concat(openRuns.values().stream(), Stream.of(hotRuns, coldRuns))
                .flatMap(List::stream);
    }

    private static List<Run> decodeRuns(ByteReader in) {
        return decodeList(in, _ -> new Run(in.readString(), IdLayout.decode(in)));
    }

    private static <T> List<T> decodeList(ByteReader in, Function<ByteReader, T> decodeElement) {
        List<T> elements = new ArrayList<>();
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            elements.add(decodeElement.apply(in));
        }
        return elements;
    }

    private final class Verification {
        private final Function<String, @Nullable IdFile> openFile;
        private final boolean readsAllPages;
        /** An unconfirmed file may be the child of a summary that is only archived. */
        private final TreeSet<SealedName> unvisitedNames = new TreeSet<>(progress.unconfirmed());

        Verification(Function<String, @Nullable IdFile> openFile, boolean readsAllPages) {
            this.openFile = openFile;
            this.readsAllPages = readsAllPages;
        }

        void verifyFiles() {
            streamRuns().forEach(run -> verifyPages(run.name(), run.layout()));
            digestLayouts.forEach(this::verifyDigests);
            List<IdSummary.Child> roots = new ArrayList<>();
            openSummaryNames.reversed().forEach(name -> roots.addAll(readChildren(name)));
            checkRoots(roots);
            roots.forEach(child -> verifySealedFile(child.name(), child.layout()));
            while (!unvisitedNames.isEmpty()) {
                verifySealedFile(unvisitedNames.last(), null);
            }
        }

        private void verifyDigests(DigestFile.Layout layout) {
            readFile(layout.getName(), file -> {
                var digests = new DigestFile(file, layout);
                digests.checkFile();
                if (readsAllPages) {
                    digests.visitDigests(_ -> {});
                }
            });
        }

        /** Checks that the open summaries account for every sealed id. */
        private void checkRoots(List<IdSummary.Child> roots) {
            long position = 0;
            long idCount = 0;
            boolean isAscending = true;
            for (IdSummary.Child child : roots) {
                isAscending &= child.name().getFirstPosition() > position;
                position = child.name().getLastPosition();
                idCount += child.intervals().getIdCount();
            }
            if (!isAscending || position > sealedPosition || idCount != sealedIntervals.getIdCount()) {
                throw new CorruptDataException("files %s do not list the partitions of idCount=%d through position=%d"
                        .formatted(openSummaryNames, sealedIntervals.getIdCount(), sealedPosition));
            }
        }

        private void verifySealedFile(SealedName name, @Nullable IdLayout layout) {
            unvisitedNames.remove(name);
            if (progress.isArchived(name)) {
                return;
            }
            if (name.isPartition()) {
                verifyPages(name.text(), layout);
            } else {
                readChildren(name.text()).forEach(child -> verifySealedFile(child.name(), child.layout()));
            }
        }

        private void verifyPages(String name, @Nullable IdLayout layout) {
            readFile(name, file -> {
                if (layout != null) {
                    layout.checkFile(file);
                }
                if (readsAllPages && layout != null) {
                    IdRunVerifier.verifyEntries(file, layout);
                    IdFileVerifier.checkHash(name, file, layout.getByteCount());
                } else if (readsAllPages) {
                    IdFileVerifier.verifyFile(file.handle, name);
                } else if (layout == null) {
                    IdLayout.checkLastPage(file, IdLayout.readFingerprint(file));
                }
            });
        }

        private List<IdSummary.Child> readChildren(String name) {
            List<IdSummary.Child> children = new ArrayList<>();
            readFile(
                    name,
                    file -> children.addAll(
                            IdSummary.decode(file.readAll(), name).children()));
            return children;
        }

        private void readFile(String name, Consumer<IdFile> reader) {
            IdFile file = openFile.apply(name);
            if (file == null) {
                throw new CorruptDataException("file " + name + " is missing, and is not archived");
            }
            try {
                reader.accept(file);
            } finally {
                file.release();
            }
        }
    }
}
