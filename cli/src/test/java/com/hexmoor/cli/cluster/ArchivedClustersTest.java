package com.hexmoor.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.process.archive.Archives;
import com.hexmoor.server.runtime.Archive;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchivedClustersTest {
    private static final UUID FIRST_ID = new UUID(0, 1);
    private static final UUID SECOND_ID = new UUID(0, 2);

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void damagedListingHidesNoCluster(int damagedListingIndex) throws IOException {
        for (UUID id : List.of(FIRST_ID, SECOND_ID)) {
            Path stateFile = directory.resolve(id + "/" + ManifestStore.formatKey(1));
            Files.createDirectories(stateFile.getParent());
            Files.write(stateFile, new byte[20]);
        }
        String url = directory.toUri().toString();
        AtomicInteger listingCount = new AtomicInteger();
        Archive root = (Archive) Proxy.newProxyInstance(
                Archive.class.getClassLoader(), new Class<?>[] {Archive.class}, (proxy, method, arguments) -> {
                    if (method.isDefault()) {
                        return InvocationHandler.invokeDefault(proxy, method, arguments);
                    }
                    return listingCount.getAndIncrement() == damagedListingIndex
                            ? List.of(FIRST_ID + "/", new UUID(0, 3) + "/")
                            : method.invoke(Archives.openRoot(url), arguments);
                });

        assertThatIllegalArgumentException()
                .isThrownBy(() -> new ArchivedClusters(url).selectCluster(root, null, _ -> {}))
                .withMessageContainingAll(FIRST_ID.toString(), SECOND_ID.toString(), "--cluster");
    }
}
