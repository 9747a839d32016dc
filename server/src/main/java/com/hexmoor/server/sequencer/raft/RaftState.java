package com.hexmoor.server.sequencer.raft;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.sequencer.clock.GroupClock;
import com.hexmoor.server.sequencer.log.LogEntry;
import com.hexmoor.server.sequencer.log.SegmentLog;
import java.util.ArrayDeque;
import java.util.List;

/** What election and replication share: the term, the commit index, the log, the links and the clock. */
final class RaftState {
    private record DeferredMessage(Link link, RaftMessage message) {}

    final NodeRuntime runtime;
    final SegmentLog log;
    final int self;
    final List<Integer> peers;
    final PeerLinks links;
    final ElectionTimeout timeout;
    final GroupClock clock;
    final StartRefusal refusal;

    private final Raft.StateMachine stateMachine;
    private final Raft.AppendSender appendSender;
    private final ArrayDeque<DeferredMessage> deferredMessages = new ArrayDeque<>();
    private final ByteWriter out = new ByteWriter();
    private long term;
    private long commitIndex;

    RaftState(
            NodeRuntime runtime,
            SegmentLog log,
            Raft.StateMachine stateMachine,
            Raft.StartValidator startValidator,
            Raft.AppendSender appendSender) {
        refusal = new StartRefusal(this, startValidator);
        this.appendSender = appendSender;
        this.runtime = runtime;
        this.log = log;
        this.stateMachine = stateMachine;
        int selfIndex = runtime.getSelf().index();
        self = selfIndex;
        peers = runtime.getCluster().findNodes(Role.SEQUENCER).stream()
                .map(NodeConfig::index)
                .filter(index -> index != selfIndex)
                .toList();
        links = new PeerLinks(runtime);
        timeout = new ElectionTimeout(runtime);
        clock = new GroupClock(runtime, peers);
        term = log.getWriter().getDurableTerm();
        commitIndex = log.getReplayStartIndex();
    }

    int getGroupSize() {
        return peers.size() + 1;
    }

    int getMajority() {
        return getGroupSize() / 2 + 1;
    }

    String getNodeId(int nodeIndex) {
        return runtime.getCluster().nodes().get(nodeIndex).id();
    }

    long getTerm() {
        return term;
    }

    void saveTerm(long newTerm) {
        term = newTerm;
        log.getWriter().saveTerm(newTerm);
    }

    boolean isTermDurable() {
        return log.getWriter().getDurableTerm() == term;
    }

    /** Returns the commit index, which is also the last applied index. */
    long getCommitIndex() {
        return commitIndex;
    }

    /** Commits and applies the entries through index; a lower index has no effect. */
    void commitThrough(long index) {
        while (commitIndex < index) {
            commitIndex = log.skipGap(commitIndex + 1);
            LogEntry entry = log.getUnappliedEntry(commitIndex);
            if (entry.getType() == LogEntry.SEGMENT_END) {
                log.markCommitted(commitIndex);
            }
            stateMachine.applyEntry(entry);
        }
    }

    /** Sends message once its term is durable, so that no peer sees a term that a crash could erase. */
    void send(Link link, RaftMessage message) {
        deferredMessages.add(new DeferredMessage(link, message));
        sendDeferredMessages();
    }

    void sendDeferredMessages() {
        while (!deferredMessages.isEmpty()
                && deferredMessages.getFirst().message.term() <= log.getWriter().getDurableTerm()) {
            DeferredMessage deferred = deferredMessages.removeFirst();
            deferred.message.encode(MessageType.RAFT.startMessage(out.clear()).writeLong(runtime.getEpochMillis()));
            if (deferred.message instanceof RaftMessage.Append append) {
                appendSender.sendAppend(deferred.link, out, append.entries());
            } else {
                deferred.link.send(out);
            }
        }
    }
}
