# A copy that had stopped executing made gateways refuse openings

**Found by** a model's independent test of the core, on unchanged processes.

**How it showed.** With the standby's disk full, an idle cluster refused every account opening after 190,010 as `overloaded`.

**Cause.** A gateway counts its openings against the free accounts until the reported position passes them. The relay reported the position of the fullest live copy,
which a full disk had stopped. The count is shared, so it also stopped the openings of ledgers that the node does not host.

**Fix.** The position comes from the fullest copy that executes. One that has stayed at a position behind a sibling for 1 s does not, whatever the reason.

**Rejected, by reasoning.** Ignoring every copy that lags would let a slow one with a small heap be overfilled. A first version of the test passed without the fix,
because all of its openings preceded the next report.

**Cost.** Like a dead copy, a stopped one no longer limits the total of new accounts, unless it is already full. If its heap is smaller than its siblings', it may need more to catch up.

**Test.** `StoppedCopyTest` failed before the fix.
