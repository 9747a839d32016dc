/*
 * Elections, commits, restarts and disk rollback of the three sequencers. model/check runs it.
 *
 * Entries are represented by their terms. A leader appends one entry, when it is elected; a second entry of the same
 * term would add no new ordering of logs. A request and its reply are one step, and every step is optional, which
 * covers loss, delay and partitions. Terms, logs and votes are durable at once, since a node sends nothing before
 * its fsync. A restart may replace the disk with an older one; one node at a time may be in that condition.
 *
 * Two disks may also be emptied together, unless the third node leads: check-quorum deposes it before they are replaced.
 *
 * A follower also commits by itself, from an append that may arrive after its sender has restarted or lost its disk.
 *
 * Each of these switches removes a part of the restart rule, and must lose a committed entry:
 *   WITHOUT_RULE          a restarted node trusts its disk, as in plain Raft
 *   WITHOUT_CATCH_UP      it is trusted as soon as its term is confirmed
 *   WITHOUT_CONFIRMATION  one peer's term is enough
 *   WITHOUT_ABSTENTION    it may vote in the confirmed term
 *   WITHOUT_LOST_DISK_RULE  all three votes elect a leader even if two come from emptied disks
 */

#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#define NONE 3
#define ALL 7
#define BIT(node) (1 << (node))

/* A log is a set of terms, as bits. Comparing the sets as numbers compares their last terms first. */
byte entries[3];
byte term[3];
bool hasVoted[3];
bool isLeader[3];
bool isTrusted[3];
byte confirmedBy[3];   /* the nodes whose term this one has seen since its restart, itself included */
byte votes[3];         /* non-zero on a candidate */
byte trustedVotes[3];
byte storedBy[3];      /* on a leader: the trusted followers whose acknowledgement of its entry it still counts */

/* One delayed append of entries that are durable on their leader. By symmetry, node 0 is the only target needed. */
byte delayedEntries;
byte delayedTerm;

byte rolledBackNode = NONE;
byte emptiedNodes;
byte committed;        /* every entry that was ever committed */
byte committedTerm;    /* the highest term in which that happened */

#define HAS_MAJORITY(nodes) (((nodes) & ((nodes) - 1)) != 0)

#ifdef WITHOUT_LOST_DISK_RULE
#define HAS_LOST_MAJORITY false
#else
#define HAS_LOST_MAJORITY HAS_MAJORITY(emptiedNodes)
#endif

/* A term has one leader. ONLY_DATA_LOSS skips this, so that a counterexample continues to a lost entry. */
inline checkNotLeader(node, leaderTerm) {
#ifdef ONLY_DATA_LOSS
    skip
#else
    assert(!(isLeader[node] && term[node] == leaderTerm))
#endif
}

inline resign(node) {
    isLeader[node] = false;
    votes[node] = 0;
    trustedVotes[node] = 0;
    storedBy[node] = 0
}

inline dropDelayedAppend(condition) {
    if
    :: condition -> delayedEntries = 0; delayedTerm = 0
    :: else
    fi
}

inline adoptTerm(node, newTerm) {
    if
    :: newTerm > term[node] -> term[node] = newTerm; hasVoted[node] = false; resign(node);
        dropDelayedAppend(node == 0 && term[0] > delayedTerm)
    :: else
    fi
}

inline grantTrust(node) {
    isTrusted[node] = true;
    emptiedNodes = emptiedNodes & ~BIT(node);
    rolledBackNode = (rolledBackNode == node -> NONE : rolledBackNode)
}

inline commit(node) {
    assert(term[node] < committedTerm || (committed & ~entries[node]) == 0);
    assert(term[node] >= committedTerm || (entries[node] & ~committed) == 0);  /* a late commit adds nothing */
    committed = committed | entries[node];
    committedTerm = (term[node] > committedTerm -> term[node] : committedTerm)
}

inline restart(node) {
    resign(node);
    dropDelayedAppend(node == 0);  /* its link closes */
#ifndef WITHOUT_RULE
    isTrusted[node] = false;
    confirmedBy[node] = BIT(node);
    hasVoted[node] = false
#endif
}

inline emptyDisk(node) {
    restart(node);
    entries[node] = 0;
    term[node] = 0;
    emptiedNodes = emptiedNodes | BIT(node)
}

inline countVote(candidate, voter) {
    hasVoted[voter] = true;
    votes[candidate] = votes[candidate] | BIT(voter);
    trustedVotes[candidate] = trustedVotes[candidate] | (isTrusted[voter] -> BIT(voter) : 0)
}

inline confirmTerm(node, peer) {
    adoptTerm(node, term[peer]);
#ifdef WITHOUT_CONFIRMATION
    confirmedBy[node] = ALL;
#else
    confirmedBy[node] = confirmedBy[node] | BIT(peer);
#endif
#ifndef WITHOUT_ABSTENTION
    hasVoted[node] = (confirmedBy[node] == ALL);
#endif
#ifdef WITHOUT_CATCH_UP
    isTrusted[node] = (confirmedBy[node] == ALL)
#endif
}

inline requestVote(candidate, voter) {
    adoptTerm(voter, term[candidate]);
    if
    :: confirmedBy[voter] == ALL && !hasVoted[voter] && entries[candidate] >= entries[voter] ->
        countVote(candidate, voter)
    :: else
    fi
}

inline replicate(leader, follower) {
    checkNotLeader(follower, term[leader]);
    adoptTerm(follower, term[leader]);
    resign(follower);
    entries[follower] = entries[leader];
    if
    :: confirmedBy[follower] == ALL -> grantTrust(follower); storedBy[leader] = BIT(follower)
    :: else
    fi
}

#define PEER_STEPS(node, peer) \
    :: d_step { (confirmedBy[node] & BIT(peer)) == 0 -> confirmTerm(node, peer) } \
    :: d_step { votes[node] != 0 && term[peer] <= term[node] -> requestVote(node, peer) } \
    :: d_step { isLeader[node] && term[peer] <= term[node] -> replicate(node, peer) }

proctype sequencer(byte self) {
    do
    PEER_STEPS(self, (self + 1) % 3)
    PEER_STEPS(self, (self + 2) % 3)

    /* Starts an election. */
    :: d_step { confirmedBy[self] == ALL && !isLeader[self] && term[self] < MAX_TERM ->
        adoptTerm(self, term[self] + 1);
        countVote(self, self) }

    /* Wins it. */
    :: d_step { HAS_MAJORITY(trustedVotes[self]) || (votes[self] == ALL && !HAS_LOST_MAJORITY) ->
        assert(term[self] < committedTerm || (committed & ~entries[self]) == 0);  /* no committed entry is lost */
        checkNotLeader((self + 1) % 3, term[self]);
        checkNotLeader((self + 2) % 3, term[self]);
        resign(self);
        grantTrust(self);
        isLeader[self] = true;
        entries[self] = entries[self] | BIT(term[self]) }

    /* Commits, possibly long after the acknowledgement, whose sender may have restarted since. */
    :: d_step { storedBy[self] != 0 -> commit(self); storedBy[self] = 0 }

    :: d_step { isLeader[self] && self != 0 && term[0] <= term[self] ->
        delayedEntries = entries[self];
        delayedTerm = term[self] }

    /* Commits as a follower. Its copy and the one that the leader had are a majority. */
    :: d_step { self == 0 && delayedEntries != 0 && confirmedBy[self] == ALL ->
        adoptTerm(self, delayedTerm);
        resign(self);
        entries[self] = delayedEntries;
        grantTrust(self);
        commit(self);
        dropDelayedAppend(true) }

    :: d_step { restart(self) }

    /* Survives the loss of both peers' disks. Another removal must lose an entry without this step. */
#if !defined(ONLY_DATA_LOSS) || defined(WITHOUT_LOST_DISK_RULE)
    :: d_step { rolledBackNode == NONE && !isLeader[self] && votes[self] == 0 && delayedEntries == 0 ->
        emptyDisk((self + 1) % 3);
        emptyDisk((self + 2) % 3) }
#endif

    /* Restarts with any earlier term and any prefix of its log. */
    :: atomic { rolledBackNode == NONE || rolledBackNode == self ->
        rolledBackNode = self;
        hasVoted[self] = false;
        restart(self);
        do
        :: term[self] > 0 -> entries[self] = entries[self] & ~BIT(term[self]); term[self]--
        :: break
        od }
    od
}

init {
    atomic {
        byte node;
        for (node : 0 .. 2) {
#ifdef WITHOUT_RULE
            isTrusted[node] = true;
            confirmedBy[node] = ALL;
#else
            restart(node);
#endif
            run sequencer(node)
        }
    }
}
