package com.hexmoor.server.gateway.sequencing;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.messages.AdminCommand;
import com.hexmoor.server.messages.MessageFragments;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.runtime.Link;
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
        commands.tailMap(lastSentId, false).forEach((id, pending) -> {
            var out = MessageType.COMMAND.startMessage().writeVarint(id);
            pending.command.encode(out);
            MessageFragments.sendMessage(link, out);
        });
        lastSentId = lastId;
    }

    void onCommandDone(ByteReader message) {
        PendingCommand pending = commands.remove(message.readVarint());
        if (pending != null) {
            pending.onDone.accept(message.hasRemaining() ? Reply.Failure.decodeBody(message) : null);
        }
    }
}
