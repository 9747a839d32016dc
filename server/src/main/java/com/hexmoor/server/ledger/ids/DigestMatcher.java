package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.files.SipHash;

/** Compares a cold check with the digests of its candidates, in place of their records. Any thread may use it. */
record DigestMatcher(ClaimDigests digests, SipHash hasher) {

    /** Leaves check in {@link ColdCheck.State#MATCH} if only a record can decide. */
    void matchCandidates(ColdCheck check, IdRecords.Matcher matcher) {
        IdKey key = check.key;
        long idHash = ClaimDigest.hashId(hasher, key.space(), key.high(), key.low());
        for (long candidate : check.candidates) {
            ClaimDigest digest = digests.findDigest(candidate);
            if (digest == null) {
                check.lacksDigest = true;
            } else if (digest.idHash == idHash) {
                boolean hasSameContent =
                        check.payload.length > 0 && matcher.hashContent(hasher, check.payload) == digest.contentHash;
                check.finishMatch(new IdRecords.Original(candidate, digest.timeMillis, digest.outcome, hasSameContent));
                return;
            }
        }
        if (!check.lacksDigest) {
            check.finishMatch(null);
        }
    }
}
