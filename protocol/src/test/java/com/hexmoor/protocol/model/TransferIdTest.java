package com.hexmoor.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransferIdTest {
    @Test
    void createReturnsDistinctVersion7UuidsWithTheCurrentTime() {
        long startMillis = System.currentTimeMillis();
        List<TransferId> ids = Stream.generate(TransferId::create).limit(1000).toList();
        assertThat(ids).doesNotHaveDuplicates().allSatisfy(id -> {
            var uuid = UUID.fromString(id.toString());
            assertThat(uuid.version()).isEqualTo(7);
            assertThat(uuid.variant()).isEqualTo(2);
            assertThat(id.high() >>> 16).isBetween(startMillis, System.currentTimeMillis());
        });
    }

    @Test
    void ofTimeKeepsTheVersionAndVariant() {
        assertThat(TransferId.ofTime(0x0123456789abL, -1, -1)).hasToString("01234567-89ab-7fff-bfff-ffffffffffff");
        assertThatIllegalArgumentException().isThrownBy(() -> TransferId.ofTime(-1, 0, 0));
    }

    @ParameterizedTest
    @CsvSource({
        "0, 0",
        "007, 7",
        "18446744073709551615, 18446744073709551615",
        "18446744073709551616, 00000000-0000-0001-0000-000000000000",
        "340282366920938463463374607431768211455, ffffffff-ffff-ffff-ffff-ffffffffffff",
        "00000000-0000-0000-0000-00000000002a, 42",
        "6F1C2A9E-3B7D-4C55-9A01-5D2E8F7B1C44, 6f1c2a9e-3b7d-4c55-9a01-5d2e8f7b1c44"
    })
    void printsDecimalBelow64BitsAndUuidOtherwise(String text, String expected) {
        assertThat(TransferId.parse(text)).hasToString(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "-1",
                "+1",
                "1.0",
                "1-2-3-4-5",
                "340282366920938463463374607431768211456",
                "+f1c2a9e-3b7d-4c55-9a01-5d2e8f7b1c44"
            })
    void refusesOtherText(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> TransferId.parse(text));
    }

    /** The expected id is the manual's example, computed from its steps in another language. */
    @Test
    void derivedIdFollowsTheSpecification() {
        var uetr = UUID.fromString("eb6305c9-1f7f-49de-aed0-16487c27b42d");
        assertThat(TransferId.derive(Instant.parse("2027-01-09T12:00:00.250999Z"), uetr))
                .hasToString("01a2fa51-e2fa-783a-95b7-ad137c84fe4c");
    }

    @Test
    void derivedIdDependsOnEveryBitOfTheUuid() {
        var uuids = new ArrayList<>(List.of(new UUID(0, 0)));
        for (int bitIndex = 0; bitIndex < Long.SIZE; bitIndex++) {
            uuids.add(new UUID(1L << bitIndex, 0));
            uuids.add(new UUID(0, 1L << bitIndex));
        }
        assertThat(uuids).map(uuid -> TransferId.derive(Instant.EPOCH, uuid)).doesNotHaveDuplicates();
    }

    @Test
    void creationTimeBeforeTheEpochIsRefused() {
        assertThatThrownBy(() -> TransferId.derive(Instant.EPOCH.minusMillis(1), new UUID(1, 2)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("epochMillis=-1");
    }
}
