# A lost ledger's due holds delayed all other expiries

**Found by** a model testing the capacity limits, on unchanged processes.

**How it showed.** 200,000 USD/EUR holds became due while EUR was down. USD holds that were created afterwards were released 3 to 9 s after their deadlines.

**Cause.** Every sweep listed all due holds and read their records, only to discard those that name an unavailable ledger. A new hold waited for up to two sweeps.

**Fix.** A listing has a lower bound on the deadline, and a ledger has two sweeps. One takes each range of deadlines once. The other repeats the ranges that the first has passed, while
any of their holds is open. A replica of the previous release ignores the bound, which costs only the old delay.

Remembering the blocked holds in the gateway was rejected: it saves the records, but the listing alone takes 1,560 round trips for those holds, and its memory has no limit.

**What is left.** The first sweep still reads each blocked hold once, so a hold that is due just after many of them waits for that.

**Test.** `LostLedgerExpiryTest.dueHoldsOfTheLostLedgerDelayNoLaterExpiry`.
