package com.hexmoor.server.process.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectorySyncerTest {
    @Test
    void ancestorsAreSyncedOnceForEachDirectoryAndAgainForItsReplacement(@TempDir Path base) throws IOException {
        List<Path> syncedPaths = new ArrayList<>();
        var syncer = new DirectorySyncer(base, syncedPaths::add);
        Path ledger = base.resolve("USD");
        Path tails = Files.createDirectories(ledger.resolve("tails"));

        syncer.syncEntries(tails);
        syncer.syncEntries(tails);
        assertThat(syncedPaths).containsExactly(tails, ledger, base, tails);

        syncedPaths.clear();
        Files.move(ledger, base.resolve("previous"));
        syncer.syncEntries(Files.createDirectories(tails));
        assertThat(syncedPaths).containsExactly(tails, ledger, base);
    }
}
