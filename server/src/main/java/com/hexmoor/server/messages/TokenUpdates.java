package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.tokens.TokenCommand;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.schema.TokenTableUpdate;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sends a token table as the commands that its receiver lacks. */
public final class TokenUpdates {
    private TokenUpdates() {}

    /** Returns the update for a gateway that has the table with baseChecksum. It has all of table unless that is a recent predecessor. */
    public static TokenTableUpdate createUpdate(TokenTable table, long baseChecksum) {
        List<TokenCommand> commands = table.findChangesSince(baseChecksum);
        if (commands == null) {
            return TokenTableUpdate.newBuilder().setTable(table.toBytes()).build();
        }
        var update = TokenTableUpdate.newBuilder().setBaseChecksum(baseChecksum);
        for (TokenCommand command : commands) {
            var out = new ByteWriter();
            command.encode(out);
            update.addCommands(SchemaMessages.toField(out));
        }
        return update.build();
    }

    /** Returns the table of update, or null if tablesByChecksum lacks its base. */
    public static @Nullable TokenTable applyUpdate(TokenTableUpdate update, Map<Long, TokenTable> tablesByChecksum) {
        if (update.hasTable()) {
            return TokenTable.decode(SchemaMessages.readField(update.getTable()));
        }
        TokenTable table = tablesByChecksum.get(update.getBaseChecksum());
        for (int index = 0; table != null && index < update.getCommandsCount(); index++) {
            table = TokenCommand.decode(SchemaMessages.readField(update.getCommands(index)))
                    .applyTo(table);
        }
        return table;
    }
}
