# Revoking an evicted token left its deep descendants

**Found by** a model testing the revocation of tokens and the rejections under quotes on real processes.

**How it showed.** After 1,100 other revocations, an admin's revocation of a second-level token succeeded and left 4 of its 11 descendants valid. Before that eviction, the same call also ended unrelated tokens of that depth.

**Cause.** A token named only its first and last seven creators, and a revocation guessed the rest from the first one and the scopes.

**Fix.** Nothing is guessed any more: a revocation ends exactly the tokens that name its id. A token names 128 creators, as varint differences, and drops only revoked ones, of which it keeps the highest id.
A principal has at most 100 valid tokens, so revoking a valid token, or the one that an admin created, is exact at any depth. So is revoking any of a token's latest creators, also after their eviction.
If a valid token may have dropped the id, the call ends the known descendants and fails. Its message names the admin-created token, whose revocation ends the rest.

| Option | Verdict |
|---|---|
| Take the first creator from a descendant that names the id | Still ends too much, and finds nothing once no such descendant is left |
| Keep every creator, or never evict a token that has descendants | Grows with each rotation, so the principal's share of the table would end its rotations |
| Refuse a creation beyond some depth | The same: a member's rotation and a thief's are the same calls |
| Encode the chain in the token's id | Bounded for one chain, but not for a member that starts a branch at each rotation, and ids would no longer be dense |
| A bounded exact list, and a failure where it cannot tell | Chosen. Other principals' creations make a chain's ids an arbitrary set, so no bounded record can be exact for unlimited rotations |

**Cost.** 16 counted bytes, and 1 to 3 for each creator at usual distances between ids, where it was 10 each up to 80. A revoked token keeps only its first creator. The encoding belongs to cluster version 5, and the command no longer has the caller's id.

**Tests.** `MemberAdminTest`: `revocationOfAnEvictedTokenEndsItsDeepDescendants`, `revocationSparesADeepSiblingWithTheSameLimits`, `revocationOfAValidTokenIsExactBeyondTheRecordedDepth` and `revocationOfADroppedAncestorFailsAndNamesTheRoot`.
