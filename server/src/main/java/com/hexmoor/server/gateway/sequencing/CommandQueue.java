package com.hexmoor.server.gateway.sequencing;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.messages.AdminCommand;
import com.hexmoor.server.messages.MessageFragments;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.schema.CommandDone;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A gateway's commands that no leader has answered. They are idempotent, so each new leader gets all of them. */
final class CommandQueue {
    private record PendingCommand(AdminCommand command, Consumer<Reply.@Nullable Failure> onDone) {}

    private final TreeMap<Long, PendingCommand> commands = new TreeMap<>();
    private long lastId;
    private long lastSentId;

    void addCommand(AdminCommand command, Consumer<Reply.@Nullable Failure> onDone) {
        commands.put(++lastId, new PendingCommand(command, onDone));
    }

    void requeueCommands() {
        lastSentId = 0;
    }

    void sendCommands(Link link) {
        if (lastSentId == lastId) {
            return;
        }
        commands.tailMap(lastSentId, false)
                .forEach((id, pending) -> MessageFragments.sendMessage(
                        link, SchemaMessages.encodeMessage(pending.command.toRequest(id))));
        lastSentId = lastId;
    }

    void onCommandDone(ByteReader message) {
        CommandDone reply = SchemaMessages.parseBody(CommandDone.parser(), message);
        PendingCommand pending = commands.remove(reply.getRequestId());
        if (pending != null) {
            pending.onDone.accept(
                    reply.hasRefusal() ? Reply.Failure.decodeBody(SchemaMessages.readField(reply.getRefusal())) : null);
        }
    }
}
