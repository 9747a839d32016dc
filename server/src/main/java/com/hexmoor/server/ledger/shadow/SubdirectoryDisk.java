package com.hexmoor.server.ledger.shadow;

import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import java.util.List;

/** Presents the directory root of disk as a data directory. */
record SubdirectoryDisk(Disk disk, String root) implements Disk {
    @Override
    public DiskFile open(String path) {
        return disk.open(resolvePath(path));
    }

    @Override
    public boolean exists(String path) {
        return disk.exists(resolvePath(path));
    }

    @Override
    public List<String> list(String directory) {
        return disk.list(resolvePath(directory));
    }

    @Override
    public List<String> listDirectories(String directory) {
        return disk.listDirectories(resolvePath(directory));
    }

    @Override
    public void rename(String source, String target) {
        disk.rename(resolvePath(source), resolvePath(target));
    }

    @Override
    public void link(String source, String target) {
        disk.link(resolvePath(source), resolvePath(target));
    }

    @Override
    public void delete(String path) {
        disk.delete(resolvePath(path));
    }

    @Override
    public void syncDirectory(String directory) {
        disk.syncDirectory(resolvePath(directory));
    }

    @Override
    public long getFreeBytes() {
        return disk.getFreeBytes();
    }

    /** Deletes every file in and below directory. */
    void deleteTree(String directory) {
        list(directory).forEach(name -> delete(directory + "/" + name));
        listDirectories(directory).forEach(name -> deleteTree(directory + "/" + name));
    }

    private String resolvePath(String path) {
        return path.isEmpty() ? root : root + "/" + path;
    }
}
