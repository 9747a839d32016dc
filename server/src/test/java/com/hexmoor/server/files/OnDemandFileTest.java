package com.hexmoor.server.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedDisk;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OnDemandFileTest {
    @Test
    void fileIsOpenOnlyDuringACall() {
        var disk = new SimulatedDisk(new Random(1));
        disk.replaceFile("segment", new byte[10]);
        try (var file = new OnDemandFile(() -> disk.open("segment"), () -> {})) {
            assertThat(file.getSize()).isEqualTo(10);
            assertThat(disk.countOpenFiles()).isZero();
            disk.replaceFile("segment", new byte[20]);
            assertThat(file.getSize()).isEqualTo(20);
        }
        assertThat(disk.countOpenFiles()).isZero();
    }

    /** The marks of a segment are deleted with it. */
    @Test
    void optionalFileKeepsItsMeasuredSizeAfterItsDeletion() {
        SimulatedDisk disk = new SimulatedDisk(new Random(1));
        disk.replaceFile("marks", new byte[] {1, 2, 3});
        try (OnDemandFile file = new OnDemandFile(() -> disk.exists("marks") ? disk.open("marks") : null, () -> {})) {
            assertThat(file.getSize()).isEqualTo(3);
            disk.delete("marks");
            byte[] content = {9, 9, 9, 9};

            assertThat(file.read(1, content, 1, 3)).isEqualTo(2);
            assertThat(content).containsExactly(9, 0, 0, 9);
            assertThat(file.getSize()).isEqualTo(3);
        }
    }

    /** A segment that is deleted during a snapshot is read from the archive. */
    @Test
    void archiveFailureFailsOnlyTheSnapshot() {
        var archive = new SimulatedArchive(new Random(1));
        archive.getObjects().put("segment", new byte[10]);
        DiskFile object = new ObjectReader(List.of(archive)).open(ObjectRef.compute("segment", new byte[10]));
        archive.setFailureProbability(1);
        var file = new OnDemandFile(() -> object, () -> {});
        assertThatThrownBy(() -> file.read(0, new byte[10], 0, 10)).isInstanceOf(CorruptDataException.class);
    }
}
