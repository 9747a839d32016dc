/*
 * Proposals, commits, publications and garbage collection of one ledger's tree. model/check runs it.
 *
 * A tree is a generation and a set of keys. Each generation has two keys, which stand for competing proposals. Every step is
 * optional and can be delayed without limit, so no grace period is assumed. All disks can return to an earlier commit once.
 * The invariant is that the store has every key of its head.
 *
 * Each of these switches removes a rule, and must lose a published object:
 *   WITHOUT_EPOCH        unreferenced keys of later generations are garbage too
 *   WITHOUT_FRESH_KEYS   a proposal may add a key of an earlier generation
 *   WITHOUT_PUBLICATION  garbage is found from the committed tree instead of the published one
 *   WITHOUT_LINEAGE      a log publishes to a store whose head it has not committed
 */

#define MAX_GENERATION 3
#define KEYS_THROUGH(generation) ((1 << (2 * (generation))) - 1)

byte storedKeys;
byte pendingDeletions;
byte committedKeys, committedGeneration;
byte publishedKeys, publishedGeneration;
byte copiedKeys, copiedGeneration;  /* the commit on the old copies of the disks */
byte proposedKeys, addedKey;
bool isVerified;
bool hasRolledBack;
bool isHeadInLineage = true;

inline discardProposal() {
    proposedKeys = 0;
    addedKey = 0;
    isVerified = false
}

active proctype archive() {
    byte index;
    do
    /* A replica uploads a key, and proposes a tree with it that may drop the older keys. */
    :: atomic { committedGeneration < MAX_GENERATION ->
#ifdef WITHOUT_FRESH_KEYS
        select(index : 0 .. 2 * committedGeneration + 1);
#else
        select(index : 2 * committedGeneration .. 2 * committedGeneration + 1);
#endif
        addedKey = 1 << index;
        storedKeys = storedKeys | addedKey;
        select(index : 0 .. committedGeneration);
        proposedKeys = (committedKeys & ~KEYS_THROUGH(index)) | addedKey;
        isVerified = false;
        index = 0 }

    /* A second zone reads the added key. */
    :: d_step { (storedKeys & addedKey) != 0 -> isVerified = true }

    :: d_step { isVerified -> committedKeys = proposedKeys; committedGeneration++; discardProposal() }

    :: d_step { isHeadInLineage -> publishedKeys = committedKeys; publishedGeneration = committedGeneration }

    /* A leader lists the store. */
    :: d_step { isHeadInLineage ->
#if defined(WITHOUT_EPOCH)
        pendingDeletions = pendingDeletions | (storedKeys & ~publishedKeys)
#elif defined(WITHOUT_PUBLICATION)
        pendingDeletions = pendingDeletions | (storedKeys & ~committedKeys & KEYS_THROUGH(committedGeneration))
#else
        pendingDeletions = pendingDeletions | (storedKeys & ~publishedKeys & KEYS_THROUGH(publishedGeneration))
#endif
        }

    /* A deletion arrives, possibly again. */
    :: atomic { select(index : 0 .. 2 * MAX_GENERATION - 1);
        storedKeys = storedKeys & ~(pendingDeletions & (1 << index));
        index = 0 }

    :: d_step { !hasRolledBack -> copiedKeys = committedKeys; copiedGeneration = committedGeneration }

    :: d_step { !hasRolledBack ->
        hasRolledBack = true;
        committedKeys = copiedKeys;
        committedGeneration = copiedGeneration;
#ifndef WITHOUT_LINEAGE
        isHeadInLineage = publishedGeneration <= copiedGeneration;
#endif
        discardProposal() }

    :: assert((publishedKeys & ~storedKeys) == 0)
    od
}
