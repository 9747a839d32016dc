package com.hexmoor.server.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Identifies a network namespace. Only processes with equal ids reach the same sockets through a loopback address. */
public final class NetworkNamespace {
    /** That of this process, or empty on a system without Linux's /proc. */
    public static final String CURRENT_ID = readCurrentId();

    private NetworkNamespace() {}

    /** A namespace's inode number is unique only within one boot of one kernel. */
    private static String readCurrentId() {
        try {
            return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip() + "/"
                    + Files.readSymbolicLink(Path.of("/proc/self/ns/net"));
        } catch (IOException unsupported) {
            return "";
        }
    }
}
