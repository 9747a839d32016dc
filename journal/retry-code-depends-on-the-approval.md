# A retry's rejection code depends on the kind of its approval (open)

**Found by** a model testing the revocation of tokens and the rejections under quotes on real processes.

**How it showed.** A transfer with an approval for its id got `insufficient_funds`, and its retry with a quote `reason_withheld`. The reverse order reveals the withheld code. Status and position agree.

**Cause.** `SubmissionHandler` computes `firstHiddenCheck` from the retry's approvals, not from the first record.

**Not fixed,** for lack of time. A duplicate's result would need the first record's quote bit.

**Test.** `QuoteRejectionTest.retryWithAnotherKindOfApprovalReturnsTheFirstResult` is an expected failure.
