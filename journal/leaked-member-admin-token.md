# A leaked member_admin token outlived its revocation

**Found by** a model that listed the manual's documented limits.

**How it showed.** Whoever had a `member_admin` token could create another, and that one stayed valid when the leaked one was revoked.

**Cause.** A token did not record its creator.

**Fix.** From cluster version 5 on, a token that a `member_admin` creates has `Ancestors`, and one log entry, `RevokeWithDescendants`, ends a token with all that stem from it.

A thief's rotation and a member's are the same calls, so only the caller of the revocation can tell the cases apart. By the token itself or a descendant, it is a rotation. By anyone else, it ends the descendants.
An admin's revocation does so even after the token has been rotated away, and after the table has evicted it, if a descendant still names it.

| Option | Verdict |
|---|---|
| Every revocation ends the descendants | A member's rotation would end its new token |
| Store the parent, and pass children to the grandparent at a rotation | The admin revokes the id that leaked, and nothing names that any more |
| Store every ancestor | Grows with each rotation, once a second for a thief |
| Store the first and the last seven | Chosen. For a dropped ancestor the revocation ends too much instead of too little |

A revoked token keeps no scope, so a member's repeat of a revocation ends no descendants. Otherwise a narrow token could end wider ones.

**Tests.** `MemberAdminTest`: `revocationEndsTheTokensThatWereCreatedThroughIt`, `rotationsKeepAccessUntilAnAdminRevokesAnEarlierToken` and three more. `TokenHeapTest` covers the encoding and the size.

**Cost.** Up to 80 counted bytes for a token. An admin who replaces a `member_admin` token now also ends the tokens that the member created with it. Earlier tokens have no recorded creator.
