package com.hexmoor.migration;

import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import java.util.List;

/** A data directory in which the shared segments of a new history resolve to their old files or objects. */
record StagingDisk(Disk disk, SharedSegments shared) implements Disk {
    @Override
    public DiskFile open(String path) {
        return shared.containsPath(path) ? shared.openFile(path) : disk.open(path);
    }

    @Override
    public boolean exists(String path) {
        return shared.containsPath(path) || disk.exists(path);
    }

    @Override
    public List<String> list(String directory) {
        return disk.list(directory);
    }

    @Override
    public List<String> listDirectories(String directory) {
        return disk.listDirectories(directory);
    }

    @Override
    public void rename(String source, String target) {
        disk.rename(source, target);
    }

    @Override
    public void link(String source, String target) {
        disk.link(source, target);
    }

    @Override
    public void delete(String path) {
        disk.delete(path);
    }

    @Override
    public void syncDirectory(String directory) {
        disk.syncDirectory(directory);
    }

    @Override
    public long getFreeBytes() {
        return disk.getFreeBytes();
    }
}
