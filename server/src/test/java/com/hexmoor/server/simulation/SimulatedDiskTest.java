package com.hexmoor.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.runtime.DiskFile;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** A disk model that is too kind would hide durability bugs, so its failure modes are tested too. */
class SimulatedDiskTest {
    private static final int SECTOR_BYTES = 512;

    @Test
    void powerLossKeepsSyncedDataAndAnySubsetOfUnsyncedSectors() {
        var survivors = new TreeSet<String>();
        for (int seed = 0; seed < 100; seed++) {
            var disk = new SimulatedDisk(new SplittableRandom(seed));
            DiskFile file = disk.open("log/a");
            fillSectors(file, 3, 'o');
            file.sync();
            disk.syncDirectory("log");
            fillSectors(file, 2, 'n');
            disk.losePower();
            var bytes = new byte[3 * SECTOR_BYTES];
            disk.open("log/a").read(0, bytes, 0, bytes.length);
            survivors.add("%c%c%c".formatted(bytes[0], bytes[SECTOR_BYTES], bytes[2 * SECTOR_BYTES]));
        }
        assertThat(survivors).containsExactly("nno", "noo", "ono", "ooo");
    }

    @Test
    void unsyncedRenameIsAtomicButMayBeLost() {
        var survivors = new HashSet<List<String>>();
        for (int seed = 0; seed < 100; seed++) {
            var disk = new SimulatedDisk(new SplittableRandom(seed));
            disk.open("log/old").close();
            disk.syncDirectory("log");
            disk.rename("log/old", "log/new");
            disk.losePower();
            survivors.add(disk.list("log"));
        }
        assertThat(survivors).containsExactlyInAnyOrder(List.of("old"), List.of("new"));
    }

    private static void fillSectors(DiskFile file, int sectorCount, char value) {
        var bytes = new byte[sectorCount * SECTOR_BYTES];
        Arrays.fill(bytes, (byte) value);
        file.write(0, bytes, 0, bytes.length);
    }
}
