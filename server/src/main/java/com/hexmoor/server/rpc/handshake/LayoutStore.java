package com.hexmoor.server.rpc.handshake;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.runtime.SettingConflictException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The newest layout that a node has seen, in a file for each version, so that a torn write leaves the previous one. */
public final class LayoutStore {
    private static final String DIRECTORY = "layout";

    /** An empty file has the value in its name, where damage to file contents cannot change it. */
    private static final String RESTORED_PREFIX = "restored-";

    private final Disk disk;

    LayoutStore(Disk disk) {
        this.disk = disk;
    }

    /** Like {@link #loadLayout}, but changes no file, so the node may be running. */
    public static @Nullable Layout readLayout(Disk disk) {
        for (long version : new LayoutStore(disk).listVersions().reversed()) {
            try (DiskFile file = disk.openIfPresent(getPath(version))) {
                if (file != null) {
                    return decodeFile(file, version);
                }
            } catch (CorruptDataException _) {
                // The previous version remains until this one is durable.
            }
        }
        return null;
    }

    /** Returns the newest intact layout, or null. */
    @Nullable
    Layout loadLayout() {
        for (long version : listVersions().reversed()) {
            try (DiskFile file = disk.open(getPath(version))) {
                Layout layout = decodeFile(file, version);
                // The file is synced before use, because the previous process may have stopped before its fsync.
                file.sync();
                disk.syncDirectory(DIRECTORY);
                return layout;
            } catch (CorruptDataException e) {
                // A damaged layout file is deleted, because any peer supplies the layout again.
                disk.delete(getPath(version));
            }
        }
        return null;
    }

    /** Makes layout durable, and deletes the earlier versions. Thread-safe. */
    synchronized void saveLayout(Layout layout) {
        var out = new ByteWriter();
        int offset = ChecksummedBlock.begin(out);
        ChecksummedBlock.seal(layout.encode(out), offset, 0);
        try (DiskFile file = disk.open(getPath(layout.version()))) {
            file.write(0, out.getArray(), 0, out.getLength());
            file.sync();
        }
        disk.syncDirectory(DIRECTORY);
        listVersions().stream()
                .filter(version -> version < layout.version())
                .forEach(version -> disk.delete(getPath(version)));
    }

    /** Throws SettingConflictException if another value than restoredPosition has been saved. */
    void requireRestoredPosition(long restoredPosition) {
        for (String name : disk.list(DIRECTORY)) {
            if (name.startsWith(RESTORED_PREFIX) && !name.equals(RESTORED_PREFIX + restoredPosition)) {
                throw new SettingConflictException(
                        "restored_position=%d cannot change: the data directory was used with %s"
                                .formatted(restoredPosition, name.substring(RESTORED_PREFIX.length())));
            }
        }
    }

    void saveRestoredPosition(long restoredPosition) {
        String path = DIRECTORY + "/" + RESTORED_PREFIX + restoredPosition;
        if (!disk.exists(path)) {
            disk.open(path).close();
            disk.syncDirectory(DIRECTORY);
        }
    }

    private static Layout decodeFile(DiskFile file, long version) {
        var in = new ByteReader(ChecksummedBlock.read(file, getPath(version), 0));
        in.skip(ChecksummedBlock.HEADER_BYTES);
        return Layout.decode(in);
    }

    private List<Long> listVersions() {
        return disk.list(DIRECTORY).stream()
                .filter(name -> name.matches("[0-9]{1,18}"))
                .map(Long::valueOf)
                .sorted()
                .toList();
    }

    private static String getPath(long version) {
        return DIRECTORY + "/" + version;
    }
}
