package com.hexmoor.server.gateway.sequencing;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.tokens.Scope;
import com.hexmoor.server.cluster.tokens.TokenCommand;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.schema.TokenVersion;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TokenCacheTest {
    @Test
    void olderTableIsAdoptedOnlyIfTheLeadersOwnVersionDecreased() {
        List<Long> versions = new ArrayList<>();
        var cache = new TokenCache(table -> versions.add(table.getVersion()));

        cache.onLeaderTable(createTable(1));
        TokenVersion reply = TokenVersion.newBuilder()
                .setTableVersion(3)
                .setTable(SchemaMessages.toField(createTable(3).encode(new ByteWriter())))
                .build();
        cache.onTokenVersion(new ByteReader(reply.toByteArray()));
        cache.onLeaderTable(createTable(2));
        cache.onLeaderTable(createTable(1));

        assertThat(versions).containsExactly(1L, 3L, 1L);
    }

    private static TokenTable createTable(int tokenCount) {
        TokenTable table = TokenTable.EMPTY;
        for (int index = 0; index < tokenCount; index++) {
            table = new TokenCommand.Create("hash-" + index, "bank", TokenRole.READ, Scope.UNRESTRICTED).applyTo(table);
        }
        return table;
    }
}
