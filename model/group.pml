/*
 * A group of five sequencers, or with REPLACEMENT the replacement of one voter of three. With DISPLACED as well, the two voters that
 * stay are in one site, which may be lost with its disks; the operator then consents to an election. model/check runs all three.
 *
 * As in restart.pml, a request and its reply are one optional step, and a restart may replace the disk with an older one.
 * The group starts with a leader, node 0, whose entry of term 1 only it has. The search is bounded by the number of terms,
 * restarts and candidates.
 *
 * The voters are those of a node's newest committed layout. Every message carries its sender's layout, and a node may
 * also get a committed layout from outside the group at any time.
 *
 * Each of these switches removes a rule, and must lose a committed entry:
 *   WITHOUT_VOTE_CHECK       a candidate does not check that its voters have not restarted
 *   WITHOUT_CONFIRMED_PEERS  the term of a peer counts before that peer has confirmed its own
 *   WITHOUT_PEER_MAJORITY    a restarted node hears only enough peers to intersect each majority of its own layout
 *   WITHOUT_RESET            replies still count after the voters have changed
 *   WITHOUT_SINGLE_STEPS     one layout both adds and removes a voter
 *   WITHOUT_SITES            a majority in one site commits
 *   WITHOUT_SURPLUS_RULE     the voter that is about to leave counts as the second site
 */

#ifdef REPLACEMENT
#define NODE_COUNT 4
#define MAX_LOST_DISKS 1
#ifdef WITHOUT_SINGLE_STEPS
#define LAST_VERSION 1
#define GET_VOTERS(layout) (layout == 0 -> 7 : 11)
#else
#define LAST_VERSION 2
#define GET_VOTERS(layout) (layout == 0 -> 7 : (layout == 1 -> 15 : 11))
#endif
#else
#define NODE_COUNT 5
#define MAX_LOST_DISKS 2
#define LAST_VERSION 0
#define GET_VOTERS(layout) 31
#endif

/* These two removals need more than the default bounds to fail. */
#ifdef WITHOUT_CONFIRMED_PEERS
#undef MAX_RESTARTS
#undef RESTARTING
#define MAX_RESTARTS 2
#define RESTARTING 24
#endif
#if (defined(WITHOUT_PEER_MAJORITY) || defined(DISPLACED)) && !defined(CANDIDATES)
#define CANDIDATES 15
#endif

#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 1
#endif

/* The nodes that may start an election, and those that may restart, as bits. */
#ifndef CANDIDATES
#define CANDIDATES (LAST_VERSION == 0 -> 6 : 10)
#endif
#ifndef RESTARTING
#define RESTARTING 31
#endif

#define BIT(node) (1 << (node))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define VOTERS(node) GET_VOTERS(version[node])
#define MAJORITY(node) (COUNT(VOTERS(node)) / 2 + 1)
#define HAS_MAJORITY(node, set) (COUNT((set) & VOTERS(node)) >= MAJORITY(node))
#define HAS_ALL(node, set) ((VOTERS(node) & ~(set)) == 0)

/* Nodes 0 and 1 are the first site. Node 3 replaces node 2 in the second. */
#if !defined(DISPLACED) || defined(WITHOUT_SITES)
#define HAS_TWO_SITES(node, set) true
#elif defined(WITHOUT_SURPLUS_RULE)
#define HAS_TWO_SITES(node, set) (((set) & 3) && ((set) & VOTERS(node) & 12))
#else
#define HAS_TWO_SITES(node, set) (((set) & 3) && ((set) & (version[node] == 0 -> 4 : 8)))
#endif

/* A log is a set of entries, as bits. A term has the entry that opens it, and then one for each layout that it proposes. */
#define ENTRY(entryTerm, layout) BIT(((entryTerm) - 1) * 3 + (layout))
#define HAS_LAYOUT(log, layout) (((log) & (ENTRY(1, layout) | ENTRY(2, layout) | ENTRY(3, layout))) != 0)
#define LAST_LAYOUT(log) (HAS_LAYOUT(log, 2) -> 2 : (HAS_LAYOUT(log, 1) -> 1 : 0))

#define FOLLOWER 0
#define CANDIDATE 1
#define CHECKING_VOTES 2
#define LEADER 3

short entries[NODE_COUNT];
byte term[NODE_COUNT];
byte version[NODE_COUNT];
byte role[NODE_COUNT];
bool hasVoted[NODE_COUNT];
bool isConfirmed[NODE_COUNT];
bool isTrusted[NODE_COUNT];
byte replies[NODE_COUNT];         /* the nodes that have reported a term, voted, or repeated their vote */
byte trustedReplies[NODE_COUNT];  /* those of them that were confirmed or trusted; on a leader, the acknowledgements */
byte runningVoters[NODE_COUNT];   /* the nodes that have voted for this one, and not restarted since */

byte restartCount;
byte lostDisks;          /* the disks that were lost since recoveringNodes was last empty */
byte recoveringNodes;    /* those of them that are not trusted yet */
byte committedVersion;
short committed;
byte committedTerm;
byte other = NODE_COUNT;  /* a loop index, which is NODE_COUNT between steps */

inline clearReplies(node) {
    replies[node] = 0;
    trustedReplies[node] = 0;
    runningVoters[node] = 0
}

inline resign(node) {
    if
    :: role[node] != FOLLOWER -> role[node] = FOLLOWER; clearReplies(node)
    :: else
    fi
}

inline adoptTerm(node, newTerm) {
    if
    :: newTerm > term[node] -> term[node] = newTerm; hasVoted[node] = false; resign(node)
    :: else
    fi
}

inline adoptLayout(node, layout) {
    if
    :: layout > version[node] -> version[node] = layout;
#ifndef WITHOUT_RESET
        clearReplies(node);
        role[node] = (role[node] == LEADER -> LEADER : FOLLOWER)
#endif
    :: else
    fi
}

inline exchangeLayouts(node, peer) {
    adoptLayout(node, version[peer]);
    adoptLayout(peer, version[node])
}

inline grantTrust(node) {
    isTrusted[node] = true;
    recoveringNodes = recoveringNodes & ~BIT(node);
    lostDisks = (recoveringNodes == 0 -> 0 : lostDisks)
}

inline countReply(node, peer, isPeerTrusted) {
    replies[node] = replies[node] | BIT(peer);
    trustedReplies[node] = trustedReplies[node] | (isPeerTrusted -> BIT(peer) : 0)
}

#ifdef WITHOUT_PEER_MAJORITY
#define HAS_ENOUGH_TERMS(node) (COUNT(trustedReplies[node] & VOTERS(node)) > COUNT(VOTERS(node)) - MAJORITY(node))
#else
#define HAS_ENOUGH_TERMS(node) HAS_MAJORITY(node, trustedReplies[node])
#endif

inline queryTerm(node, peer) {
    exchangeLayouts(node, peer);
    adoptTerm(node, term[peer]);
#ifdef WITHOUT_CONFIRMED_PEERS
    countReply(node, peer, true);
#else
    countReply(node, peer, isConfirmed[peer]);
#endif
    if
    :: HAS_ENOUGH_TERMS(node) || HAS_ALL(node, replies[node] | BIT(node)) ->
        isConfirmed[node] = true;
        hasVoted[node] = true;
        clearReplies(node)
    :: else
    fi
}

inline requestVote(candidate, voter) {
    exchangeLayouts(candidate, voter);
    adoptTerm(voter, term[candidate]);
    if
    :: role[candidate] == CANDIDATE && isConfirmed[voter] && !hasVoted[voter] && entries[candidate] >= entries[voter] ->
        hasVoted[voter] = true;
        runningVoters[candidate] = runningVoters[candidate] | BIT(voter);
        countReply(candidate, voter, isTrusted[voter])
    :: else
    fi
}

inline replicate(leader, follower) {
    exchangeLayouts(leader, follower);
    adoptTerm(follower, term[leader]);
    resign(follower);
    entries[follower] = entries[leader];
    if
    :: isConfirmed[follower] -> grantTrust(follower); trustedReplies[leader] = trustedReplies[leader] | BIT(follower)
    :: else
    fi
}

inline restart(node) {
    for (other : 0 .. NODE_COUNT - 1) {
        runningVoters[other] = runningVoters[other] & ~BIT(node)
    }
    restartCount++;
    role[node] = FOLLOWER;
    clearReplies(node);
    isConfirmed[node] = false;
    isTrusted[node] = false;
    hasVoted[node] = false
}

inline emptyDisk(node) {
    restart(node);
    entries[node] = 0;
    term[node] = 0;
    version[node] = committedVersion
}

inline dropLastEntry(node) {
    other = 0;
    do
    :: entries[node] >> other > 1 -> other++
    :: else -> break
    od;
    entries[node] = entries[node] - BIT(other);
    other = NODE_COUNT
}

#define HAS_WON(node) \
    ((HAS_MAJORITY(node, trustedReplies[node]) && HAS_TWO_SITES(node, replies[node])) || HAS_ALL(node, replies[node]))

#ifdef WITHOUT_VOTE_CHECK
#define NEEDS_VOTE_CHECK(node) false
#else
#define NEEDS_VOTE_CHECK(node) (role[node] == CANDIDATE && MAJORITY(node) > 2)
#endif

#define PEER_STEPS(node, peer) \
    :: d_step { !isConfirmed[node] && (VOTERS(node) & BIT(peer)) -> queryTerm(node, peer) } \
    :: d_step { role[node] == CANDIDATE && !HAS_WON(node) && (VOTERS(node) & BIT(peer)) && term[peer] <= term[node] -> \
        requestVote(node, peer) } \
    :: d_step { role[node] == CHECKING_VOTES && (runningVoters[node] & BIT(peer)) && term[peer] == term[node] -> \
        countReply(node, peer, isTrusted[peer]); exchangeLayouts(node, peer) } \
    :: d_step { role[node] == LEADER && term[peer] <= term[node] -> replicate(node, peer) }

proctype sequencer(byte self) {
    do
    PEER_STEPS(self, (self + 1) % NODE_COUNT)
    PEER_STEPS(self, (self + 2) % NODE_COUNT)
    PEER_STEPS(self, (self + 3) % NODE_COUNT)
#if NODE_COUNT == 5
    PEER_STEPS(self, (self + 4) % NODE_COUNT)
#endif

    /* Starts an election. */
    :: d_step { (CANDIDATES & VOTERS(self) & BIT(self)) && isConfirmed[self] && role[self] != LEADER && term[self] < MAX_TERM ->
        adoptTerm(self, term[self] + 1);
        role[self] = CANDIDATE;
        hasVoted[self] = true;
        countReply(self, self, isTrusted[self]) }

    /* Asks its voters again, or wins. */
    :: d_step { (role[self] == CANDIDATE || role[self] == CHECKING_VOTES) && HAS_WON(self) ->
        if
        :: NEEDS_VOTE_CHECK(self) ->
            role[self] = CHECKING_VOTES;
            replies[self] = BIT(self);
            trustedReplies[self] = trustedReplies[self] & BIT(self)
        :: else ->
            assert(term[self] < committedTerm || (committed & ~entries[self]) == 0);  /* no committed entry is lost */
#ifndef ONLY_DATA_LOSS
            for (other : 0 .. NODE_COUNT - 1) {
                assert(!(role[other] == LEADER && term[other] == term[self]))  /* a term has one leader */
            }
#endif
            clearReplies(self);
            grantTrust(self);
            role[self] = LEADER;
            entries[self] = entries[self] | ENTRY(term[self], 0)
        fi }

    /* Commits its log, and proposes the next layout. */
    :: d_step { role[self] == LEADER && HAS_MAJORITY(self, trustedReplies[self] | BIT(self)) &&
            HAS_TWO_SITES(self, trustedReplies[self] | BIT(self)) ->
        assert(term[self] < committedTerm || (committed & ~entries[self]) == 0);
        assert(term[self] >= committedTerm || (entries[self] & ~committed) == 0);  /* a late commit adds nothing */
        committed = committed | entries[self];
        committedTerm = (term[self] > committedTerm -> term[self] : committedTerm);
        adoptLayout(self, LAST_LAYOUT(entries[self]));
        committedVersion = (version[self] > committedVersion -> version[self] : committedVersion);
        if
        :: version[self] < LAST_VERSION && version[self] == LAST_LAYOUT(entries[self]) ->
            entries[self] = entries[self] | ENTRY(term[self], version[self] + 1);
            trustedReplies[self] = 0
        :: else
        fi }

    :: d_step { version[self] < committedVersion -> adoptLayout(self, committedVersion) }

#ifdef DISPLACED
    /* The first site restarts on empty disks, with the current cluster.toml. */
    :: d_step { self == 0 && restartCount == 0 -> emptyDisk(0); emptyDisk(1) }
#endif

    /* Restarts with its disk. The next step includes this one until the limit on lost disks is reached. */
#if MAX_RESTARTS > MAX_LOST_DISKS
    :: d_step { (RESTARTING & BIT(self)) && restartCount < MAX_RESTARTS -> restart(self) }
#endif

    /* Restarts with any prefix of its log, any earlier term, and the layout that the prefix proves. */
    :: atomic { (RESTARTING & BIT(self)) && restartCount < MAX_RESTARTS && COUNT(lostDisks | BIT(self)) <= MAX_LOST_DISKS ->
        d_step {
#if MAX_RESTARTS > MAX_LOST_DISKS
            lostDisks = lostDisks | BIT(self);
            recoveringNodes = recoveringNodes | BIT(self);
#endif
            restart(self)
        }
        do
        :: d_step { entries[self] != 0 -> dropLastEntry(self) }
        :: d_step { term[self] > 1 && entries[self] < ENTRY(term[self], 0) -> term[self]-- }
        :: break
        od;
        version[self] = (HAS_LAYOUT(entries[self], 2) -> 1 : 0) }
    od
}

init {
    atomic {
        byte node;
        role[0] = LEADER;
        entries[0] = ENTRY(1, 0);
        for (node : 0 .. NODE_COUNT - 1) {
            term[node] = 1;
            hasVoted[node] = true;
            isConfirmed[node] = true;
            isTrusted[node] = true;
            run sequencer(node)
        }
    }
}
