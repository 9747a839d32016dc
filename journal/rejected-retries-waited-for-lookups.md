# Retries of rejected approved transfers waited for lookups (open in part)

**Found by** a model testing the fix of [a retry's rejection code](retry-code-depends-on-the-approval.md) on real processes.

**How it showed.**

1. With a round trip of 30 ms, each resend of 10,000 rejected transfers under a quote answered at most 5,000. The others got `timeout`.
2. While the archive was down, retries of archived rejections got `timeout`, and so did a recent one behind them.
3. A retry with the other kind of approval, through a token that may not see the original, got another code.

**Cause.** `ResultRedactor` made a decided outcome depend on a lookup. Those run 16 at a time for each principal, and read the record. The first two are regressions of that fix, and the third is a case that it missed.

**Fix of the first two.** A duplicate waits at most 1 s, or half of its remaining timeout. It is then redacted by its own approvals, which is exact unless the kind of approval has changed.

| Option | Verdict |
|---|---|
| Put the quote bit in the outcome or the digest | The only exact one, and needs no lookup. It changes the history, the hashes and the result streams, and does not cover earlier records. Not tried, for lack of time. |
| Look up only for one kind of approval | Either kind can follow the other, so one direction would always be wrong |
| More lookups at once | Still needs the archive, and takes the principal's query permits |
| Undo the first fix | Every retry with the other kind would get another code again |
| Limit the wait | Chosen |

The timeouts were worse than the changed code: they took only a plain resend. The changed code takes both kinds of approval for one transfer, so the approver has consented to that id's result.
Status, position and time agree.

**Results.** One run each, on a busy machine. The resends answered all 10,000, in 1.5 to 1.8 s over HTTP, and in 4.5 and 5.1 s with `hexmoor submit`.
In the outage, the archived retries were answered in 1.05 s, against 0.07 s for those without approvals.

**Open.** A retry with the other kind of approval gets another code if its lookup is late, or if its token may not see the original. The first fix answered a late lookup with `timeout`.

**Tests.** `RejectedRetryTest`. Its two expected failures show the open cases.
