# A transfer overtook a refused hold of its connection

**Found by** a model testing holds and events on real processes, without any fault.

**How it showed.** A principal at its share of the open holds sent a hold and then a transfer, from an account that could fund one of them.
The transfer committed at once. The hold was retried for 20 s, and then rejected with `insufficient_funds`.

**Cause.** `hold_capacity` is a retryable refusal, and set no fence.

**Fix.** It fences the hold's accounts and id, as `waiting_ids` does, and a fence on keys now remembers its cause for the message. Resolutions were
exempt from the fences on ledgers only. They now pass both kinds, because they are what frees the share.

That also ends a second bug, which a model testing archive outages found: one old retry, refused as `waiting_ids`, made 16 of 40 posts on its account expire.

**Rejected.** A fence on the ledger is one word less code. But it stops all of the connection's transfers on that ledger, and lets
a transfer on the hold's other ledger take its funds.

**Cost.** Operations that share an account with such a hold wait for it, or for its timeout.

**Test.** `HoldTest.holdThatExceedsTheShareFencesItsAccountsButNoResolution`.
