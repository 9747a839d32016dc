package com.hexmoor.server.process.archive;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The volumes that a machine declares in fstab or in systemd's mount units. Its etc/ and proc/ are in rootDirectory. */
record MountTable(Path rootDirectory) {
    static final MountTable SYSTEM = new MountTable(Path.of("/"));

    /**
     * Returns a declared mount point at or above path that has no volume, or null. It ignores those above clusterDirectory,
     * which is evidently available.
     */
    @Nullable
    Path findBareMountPoint(Path path, Path clusterDirectory) throws IOException {
        List<Path> mounted = readMountPoints("proc/self/mounts");
        for (Path declared : mounted.isEmpty() ? List.<Path>of() : listDeclaredMountPoints()) {
            // Only an unmounted path is resolved, because resolving a mounted path could block on an unrelated network
            // volume.
            Path mountPoint = mounted.contains(declared) ? declared : resolveLinks(declared);
            if (!mounted.contains(mountPoint)
                    && resolveLinks(path).startsWith(mountPoint)
                    && !resolveLinks(clusterDirectory).startsWith(mountPoint)) {
                return mountPoint;
            }
        }
        return null;
    }

    private List<Path> listDeclaredMountPoints() throws IOException {
        var mountPoints = new ArrayList<>(readMountPoints("etc/fstab"));
        Path unitDirectory = rootDirectory.resolve("etc/systemd/system");
        if (Files.isReadable(unitDirectory)) {
            try (DirectoryStream<Path> units = Files.newDirectoryStream(unitDirectory, "*.mount")) {
                for (Path unit : units) {
                    readLines(unit)
                            .filter(line -> line.matches("Where\\s*=\\s*/.*"))
                            .forEach(line -> mountPoints.add(Path.of(line.substring(line.indexOf('/')))));
                }
            }
        }
        return mountPoints;
    }

    /** Returns the second field of each line of a table in the format of fstab. */
    private List<Path> readMountPoints(String tablePath) throws IOException {
        return readLines(rootDirectory.resolve(tablePath))
                .filter(line -> line.matches("[^#\\s]\\S*\\s+/.*"))
                .map(line -> Path.of(line.split("\\s+", 3)[1].replace("\\040", " ")))
                .toList();
    }

    private static Stream<String> readLines(Path file) throws IOException {
        return Files.isReadable(file)
                ? new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
                        .lines()
                        .map(String::strip)
                : Stream.empty();
    }

    /** Like toRealPath, for a path that need not exist. */
    private static Path resolveLinks(Path path) throws IOException {
        return path.toFile().getCanonicalFile().toPath();
    }
}
