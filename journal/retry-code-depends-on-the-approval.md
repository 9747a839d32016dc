# A retry's rejection code depended on the kind of its approval

**Found by** a model testing the revocation of tokens and the rejections under quotes on real processes.

**How it showed.** A transfer with an approval for its id got `insufficient_funds`, and its retry with a quote `reason_withheld`. The reverse order revealed the withheld code. Status and position agreed.

**Cause.** The gateway redacted a duplicate's outcome by the retry's approvals. Approvals are no part of an id's content, so only the first record shows whether a quote was used.

**Fix.** `ResultRedactor` answers a duplicate from a lookup of its original, which is redacted by that record. It does so only if the failure is at or after the first check outside the token's scope.

| Option | Verdict |
|---|---|
| Withhold by content and scope alone | No lookup, but every direct debit would lose `insufficient_funds` |
| Put the quote bit in the outcome | Changes the history, the hashes and the result streams, and does not cover earlier records |
| One lookup for each duplicate, at once | A principal has about 1,000 query permits, so a resent file of rejected direct debits would be refused in part |
| Lookups queued by principal, 16 at a time | Chosen |

**Cost.** One query for each such retry, and [a wait of up to 1 s](rejected-retries-waited-for-lookups.md), which also lists the cases that remain open.

**Tests.** `QuoteRejectionTest`: `retryWithAnotherKindOfApprovalReturnsTheFirstResult`, `retryWithAnApprovalForItsIdDoesNotRevealAWithheldCode` and `frameOfMoreRetriesThanQueryPermitsGetsTheFirstResults`.
