package com.hexmoor.server.gateway.sequencing;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.tokens.Scope;
import com.hexmoor.server.cluster.tokens.TokenCommand;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.messages.TokenUpdates;
import com.hexmoor.server.schema.TokenTableUpdate;
import com.hexmoor.server.schema.TokenVersion;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TokenCacheTest {
    @Test
    void olderTableIsAdoptedOnlyIfTheLeadersOwnVersionDecreased() {
        List<Long> versions = new ArrayList<>();
        var cache = new TokenCache(table -> versions.add(table.getVersion()));

        cache.onLeaderUpdate(TokenUpdates.createUpdate(createTable(1), 0));
        TokenVersion reply = TokenVersion.newBuilder()
                .setTableVersion(3)
                .setUpdate(
                        TokenUpdates.createUpdate(createTable(3), createTable(1).getChecksum()))
                .build();
        cache.onTokenVersion(reply);
        cache.onLeaderUpdate(TokenUpdates.createUpdate(createTable(2), 0));
        cache.onLeaderUpdate(TokenUpdates.createUpdate(createTable(1), 0));

        assertThat(versions).containsExactly(1L, 3L, 1L);
    }

    @Test
    void updateHasOnlyTheMissingCommands() {
        var cache = new TokenCache(_ -> {});
        TokenTable base = createTable(3000);
        cache.onLeaderUpdate(TokenUpdates.createUpdate(base, cache.getChecksum()));
        TokenTable changed = new TokenCommand.Revoke(7).applyTo(base);

        TokenTableUpdate update = TokenUpdates.createUpdate(changed, cache.getChecksum());

        assertThat(update.getSerializedSize()).isLessThan(32);
        assertThat(cache.onLeaderUpdate(update)).isTrue();
        assertThat(cache.getTable().toBytes()).isEqualTo(changed.toBytes());
    }

    @Test
    void tableWithTheSameVersionAndOtherCommandsIsNoBase() {
        var cache = new TokenCache(_ -> {});
        TokenTable rolledBack = new TokenCommand.Revoke(1).applyTo(createTable(2));
        cache.onLeaderUpdate(TokenUpdates.createUpdate(rolledBack, 0));

        assertThat(cache.onLeaderUpdate(
                        TokenUpdates.createUpdate(createTable(4), createTable(3).getChecksum())))
                .isFalse();
        assertThat(cache.onLeaderUpdate(TokenUpdates.createUpdate(createTable(4), cache.getChecksum())))
                .isTrue();
        assertThat(cache.getTable().toBytes()).isEqualTo(createTable(4).toBytes());
    }

    private static TokenTable createTable(int tokenCount) {
        TokenTable table = TokenTable.EMPTY;
        for (int index = 0; index < tokenCount; index++) {
            table = new TokenCommand.Create("hash-" + index, "bank", TokenRole.READ, Scope.UNRESTRICTED).applyTo(table);
        }
        return table;
    }
}
