package com.hexmoor.server.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Settings;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.bouncycastle.crypto.params.KeyParameter;
import org.junit.jupiter.api.Test;

class SipHashTest {
    @Test
    void matchesBouncyCastle() {
        var random = new Random(1);
        for (int round = 0; round < 100; round++) {
            var hasher = new SipHash(random.nextLong(), random.nextLong());
            long[] words = random.longs(3).toArray();
            assertThat(hasher.hashLong(words[0])).isEqualTo(computeReference(hasher, words[0]));
            assertThat(hasher.hashLongs(words[0], words[1], words[2])).isEqualTo(computeReference(hasher, words));
        }
    }

    @Test
    void hashOfBytesMatchesBouncyCastleAtEveryLength() {
        var random = new Random(2);
        var hasher = new SipHash(random.nextLong(), random.nextLong());
        var bytes = new byte[300];
        random.nextBytes(bytes);
        for (int length = 0; length <= bytes.length - 3; length++) {
            var reference = new org.bouncycastle.crypto.macs.SipHash(1, 3);
            reference.init(new KeyParameter(encodeWords(hasher.key0(), hasher.key1())));
            reference.update(bytes, 3, length);
            assertThat(hasher.hashBytes(bytes, 3, length)).isEqualTo(reference.doFinal());
        }
    }

    @Test
    void theKeyDependsOnTheSecretAndNotOnThePublicClusterId() {
        String secret = "a".repeat(64);
        SipHash original = createHasher(1, secret, Map.of());
        assertThat(createHasher(1, "b".repeat(64), Map.of())).isNotEqualTo(original);
        assertThat(createHasher(2, "b".repeat(64), Map.of("hash_secret", secret)))
                .isEqualTo(original);
    }

    private static SipHash createHasher(long clusterId, String adminTokenHash, Map<String, String> settings) {
        return SipHash.create(new ClusterConfig(
                new UUID(clusterId, clusterId), List.of(), List.of(), adminTokenHash, new Settings(settings)));
    }

    private static long computeReference(SipHash key, long... words) {
        var reference = new org.bouncycastle.crypto.macs.SipHash(1, 3);
        reference.init(new KeyParameter(encodeWords(key.key0(), key.key1())));
        reference.update(encodeWords(words), 0, words.length * Long.BYTES);
        return reference.doFinal();
    }

    private static byte[] encodeWords(long... words) {
        ByteBuffer buffer = ByteBuffer.allocate(words.length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        buffer.asLongBuffer().put(words);
        return buffer.array();
    }
}
