package com.hexmoor.server;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.schema.FetchLogEnd;
import java.util.BitSet;
import java.util.List;

/**
 * The logic of a spare, and of a replaced relay or gateway. The sequencers' probes bring it each layout, and its process restarts
 * when one gives it work. Until then it discards the messages of peers, whose links close with that restart.
 *
 * <p>A former spare that has lost its disk starts as this node too. Readiness permits the loss of another disk, so this node is
 * ready only once a majority of the sequencers has answered, and their layouts have left it idle.
 */
final class IdleNode implements Node {
    private static final long POLL_INTERVAL_NANOS = 250_000_000;

    private final NodeRuntime runtime;
    private final PeerLinks links;
    private final BitSet answeringSequencers = new BitSet();
    private boolean isLayoutConfirmed;
    private long nextPollNanos;

    IdleNode(NodeRuntime runtime) {
        this.runtime = runtime;
        links = new PeerLinks(runtime);
    }

    @Override
    public void onMessage(Link link, ByteReader message) {
        if (link.getPeer() == Link.CLIENT) {
            link.close();
        } else if (MessageType.peek(message) == MessageType.LOG_END) {
            answeringSequencers.set(link.getPeer());
            List<NodeConfig> voters = runtime.getCluster().layout().findVoters();
            isLayoutConfirmed |= voters.stream()
                            .filter(voter -> answeringSequencers.get(voter.index()))
                            .count()
                    > voters.size() / 2;
        }
    }

    @Override
    public void onClosed(Link link) {}

    @Override
    public long doWork(long nowNanos) {
        if (!isLayoutConfirmed && nowNanos >= nextPollNanos) {
            nextPollNanos = nowNanos + POLL_INTERVAL_NANOS;
            for (NodeConfig voter : runtime.getCluster().layout().findVoters()) {
                links.getLink(voter.index()).send(SchemaMessages.encodeMessage(FetchLogEnd.getDefaultInstance()));
            }
        }
        return isLayoutConfirmed ? Long.MAX_VALUE : nextPollNanos;
    }

    @Override
    public NodeStatus getStatus() {
        List<String> problems =
                runtime.getCluster().layout().getRunningRole(runtime.getSelf().index()) != Role.SPARE
                        ? List.of("it is restarting in its new role")
                        : isLayoutConfirmed
                                ? List.of()
                                : List.of("it waits for a majority of the sequencers to confirm that it is idle");
        return new NodeStatus(problems.isEmpty(), false, 0, List.of(), problems);
    }
}
