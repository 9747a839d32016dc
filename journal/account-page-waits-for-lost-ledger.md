# A transfer that waits for a lost ledger blocked every account page

**Found by** a model's reading of the code, while it fixed [the same wait of statements](statement-waits-for-lost-ledger.md).

**How it showed.** In a simulated cluster, EUR was paused and one FX transfer waited for it. A USD page that had no account of that transfer got no answer. Neither did pages
and totals at positions before the transfer.

**Cause.** A page needed the ledger's decided position to reach its own. Its capture of the current accounts also waited for every operation in flight.

**Fix.** A query's capture takes each account without the effects of the undecided operations, and lists their positions. It undoes only the decided operations. An undecided one
through the page's position marks its accounts' rows. A page with a marked row returns its permit, waits for that outcome and takes a new capture. Other pages are served from
the cached one. Captures no longer stall, so the code that abandoned a stalled one is gone.

**Cost.** During a stall each page takes 50 ms more. A page whose own account stays undecided for longer than that takes two captures or more. Totals at a position after a waiting
transfer still wait, as promised.

**Tests.** `KnownIssuesTest.pageOfUninvolvedAccountsIsReadWhileATransferWaits` failed before the fix. `StalledPageTest` compares pages with a model, and `DecidedCaptureTest` covers the engine.
`StalledCaptureTest` asserted that a page before the stalled transfer waits; it now requires the answer. On real processes with EUR paused, such a page got no answer in 6 s before
the fix and was answered after it, while a page with the transfer's accounts waited until EUR resumed.
