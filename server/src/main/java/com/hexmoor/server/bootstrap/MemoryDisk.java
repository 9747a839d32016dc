package com.hexmoor.server.bootstrap;

import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** A scratch node's files, for one thread. */
final class MemoryDisk implements Disk {
    private final Map<String, MemoryFile> files = new TreeMap<>();

    @Override
    public DiskFile open(String path) {
        return files.computeIfAbsent(path, _ -> new MemoryFile());
    }

    @Override
    public boolean exists(String path) {
        return files.containsKey(path);
    }

    @Override
    public List<String> list(String directory) {
        String prefix = directory.isEmpty() ? "" : directory + "/";
        return files.keySet().stream()
                .filter(path -> path.startsWith(prefix) && path.indexOf('/', prefix.length()) < 0)
                .map(path -> path.substring(prefix.length()))
                .toList();
    }

    @Override
    public List<String> listDirectories(String directory) {
        String prefix = directory.isEmpty() ? "" : directory + "/";
        return files.keySet().stream()
                .filter(path -> path.startsWith(prefix) && path.indexOf('/', prefix.length()) >= 0)
                .map(path -> path.substring(prefix.length(), path.indexOf('/', prefix.length())))
                .distinct()
                .sorted()
                .toList();
    }

    @Override
    public void rename(String source, String target) {
        files.put(target, Objects.requireNonNull(files.remove(source)));
    }

    @Override
    public void link(String source, String target) {
        files.put(target, Objects.requireNonNull(files.get(source)));
    }

    @Override
    public void delete(String path) {
        files.remove(path);
    }

    @Override
    public void syncDirectory(String directory) {}

    @Override
    public long getFreeBytes() {
        return Integer.MAX_VALUE;
    }

    private static final class MemoryFile implements DiskFile {
        private byte[] bytes = {};

        @Override
        public long getSize() {
            return bytes.length;
        }

        @Override
        public int read(long fileOffset, byte[] target, int offset, int length) {
            int start = (int) Math.min(fileOffset, bytes.length);
            int byteCount = Math.min(length, bytes.length - start);
            System.arraycopy(bytes, start, target, offset, byteCount);
            return byteCount;
        }

        @Override
        public void write(long fileOffset, byte[] source, int offset, int length) {
            if (fileOffset + length > bytes.length) {
                truncate(fileOffset + length);
            }
            System.arraycopy(source, offset, bytes, (int) fileOffset, length);
        }

        @Override
        public void truncate(long size) {
            bytes = Arrays.copyOf(bytes, Math.toIntExact(size));
        }

        @Override
        public void sync() {}

        @Override
        public void close() {}
    }
}
