package com.hexmoor.server.sequencer.raft;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.sequencer.clock.GroupClock;
import com.hexmoor.server.sequencer.log.LogEntry;
import com.hexmoor.server.sequencer.log.SegmentLog;
import java.util.ArrayDeque;

/** What election and replication share: the members, the term, the commit index, the log, the links and the clock. */
final class RaftState {
    private record DeferredMessage(Link link, RaftMessage message, long layoutVersion) {}

    final NodeRuntime runtime;
    final SegmentLog log;
    final int self;
    final PeerLinks links;
    final ElectionTimeout timeout;
    final GroupClock clock;
    final StartRefusal refusal;

    private final Raft.StateMachine stateMachine;
    private final Raft.AppendSender appendSender;
    private final ArrayDeque<DeferredMessage> deferredMessages = new ArrayDeque<>();
    private final ByteWriter out = new ByteWriter();
    private Layout layout;
    private Members members;

    /** The layout version with which this node got its current voters. */
    private long votersVersion;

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
        self = runtime.getSelf().index();
        layout = runtime.getCluster().layout();
        members = Members.fromLayout(layout, self);
        votersVersion = layout.version();
        links = new PeerLinks(runtime);
        timeout = new ElectionTimeout(runtime);
        clock = new GroupClock(runtime, members.votingPeers());
        term = log.getWriter().getDurableTerm();
        commitIndex = log.getReplayStartIndex();
    }

    Members getMembers() {
        return members;
    }

    /** Follows the runtime's layout, and returns whether the voters have changed. */
    @SuppressWarnings("ReferenceEquality") // Each change of the layout creates a new instance.
    boolean updateMembers() {
        if (layout == runtime.getCluster().layout()) {
            return false;
        }
        layout = runtime.getCluster().layout();
        Members previous = members;
        members = Members.fromLayout(layout, self);
        if (members.hasSameVoters(previous)) {
            return false;
        }
        votersVersion = layout.version();
        clock.setPeers(members.votingPeers());
        return true;
    }

    /** Returns whether a reply that was created with layoutVersion may count toward a majority of the current voters. */
    boolean hasCurrentVoters(long layoutVersion) {
        return layoutVersion >= votersVersion;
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
        deferredMessages.add(new DeferredMessage(link, message, layout.version()));
        sendDeferredMessages();
    }

    void sendDeferredMessages() {
        while (!deferredMessages.isEmpty()
                && deferredMessages.getFirst().message.term() <= log.getWriter().getDurableTerm()) {
            DeferredMessage deferred = deferredMessages.removeFirst();
            MessageType.RAFT.startMessage(out.clear()).writeLong(clock.getOwnEpochMillis());
            deferred.message.encode(out.writeVarint(deferred.layoutVersion));
            if (deferred.message instanceof RaftMessage.Append append) {
                appendSender.sendAppend(deferred.link, out, append.entries());
            } else {
                deferred.link.send(out);
            }
        }
    }
}
