package com.hexmoor.server.ledger.archive;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The stores that a replica used before its archive_url changed, which may still hold its only copies. For the node thread. */
final class PreviousStores {
    private static final String DIRECTORY = "archive-url";

    private final Disk disk;
    private final String path;
    private final String currentUrl;
    private final SequencedMap<String, Archive> storesByUrl = new LinkedHashMap<>();
    private boolean hasFailed;

    PreviousStores(NodeRuntime runtime, int ledger) {
        disk = runtime.getDisk();
        path = DIRECTORY + "/" + ledger;
        currentUrl = runtime.getCluster().settings().get(SettingKeys.ARCHIVE_URL);
        List<String> storedUrls = readUrls();
        storedUrls.stream()
                .filter(url -> !url.equals(currentUrl))
                .forEach(url -> storesByUrl.put(url, runtime.openArchive(url)));
        if (!storedUrls.contains(currentUrl)) {
            writeUrls();
        }
    }

    List<Archive> listStores() {
        return List.copyOf(storesByUrl.values());
    }

    int getStoreCount() {
        return storesByUrl.size();
    }

    void recordFailure() {
        hasFailed = true;
    }

    /** Durably forgets the stores, once the current one has everything that they have. */
    void releaseStores() {
        if (!storesByUrl.isEmpty()) {
            storesByUrl.clear();
            writeUrls();
        }
    }

    /** Returns the text that follows the ledger's code, or null if the replica needs no previous store. */
    @Nullable
    String getProblem() {
        if (storesByUrl.isEmpty()) {
            return null;
        }
        return "needs the previous archive " + storesByUrl.firstEntry().getKey()
                + " until it has copied the objects that the current one lacks"
                + (hasFailed
                        ? "; the copy has failed, and the log has the cause. If that store is lost, restart without the file "
                                + path
                        : "");
    }

    /** Returns none if the file is missing or damaged. Each sibling has its own. */
    private List<String> readUrls() {
        if (!disk.exists(path)) {
            return List.of();
        }
        try (DiskFile file = disk.open(path)) {
            var in = new ByteReader(ChecksummedBlock.read(file, path, 0));
            in.skip(ChecksummedBlock.HEADER_BYTES);
            if (!in.readString().equals(path)) {
                return List.of();
            }
            var urls = new ArrayList<>(List.of(in.readString()));
            Stream.generate(in::readString).limit(in.readCount()).forEach(urls::add);
            return urls;
        } catch (CorruptDataException | MalformedDataException damage) {
            return List.of();
        }
    }

    private void writeUrls() {
        var out = new ByteWriter();
        int offset = ChecksummedBlock.begin(out);
        out.writeString(path).writeString(currentUrl).writeVarint(storesByUrl.size());
        storesByUrl.keySet().forEach(out::writeString);
        ChecksummedBlock.seal(out, offset, 0);
        String temporaryPath = path + ".tmp";
        try (DiskFile file = disk.open(temporaryPath)) {
            file.write(0, out.getArray(), 0, out.getLength());
            file.sync();
        }
        disk.rename(temporaryPath, path);
        disk.syncDirectory(DIRECTORY);
    }
}
