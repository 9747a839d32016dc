# A probe refused the repeat of a committed transfer

**Found by** a model's independent test of admission with a lost ledger.

**How it showed.** EUR was lost, and USD's probes were strict. A debit of 60 from 100 committed. Every repeat was refused as `overloaded`, although a lookup of its id said `committed`.

**Cause.** A probe does not check ids, so it compared the repeat with the remaining 40.

**Fix.** Before a gateway refuses an operation for its probe's answer, it looks the operation up, together with the connection's other uncleared ones. An equal original is returned as a duplicate. Any other result leaves the refusal unchanged.

| Rejected, by reasoning | Why |
|---|---|
| A mandatory lookup of every probed operation | Cleared transfers would take another round trip, and a backlog of lookups would fence the whole connection. |
| The replica clears an id that is in use | That can need a disk read, and a probe is answered at once. |

**Cost.** Such a refusal, and the operations behind it, wait for a lookup. That is one round trip, or 100 ms more for each silent replica, and it counts toward the 200 ms of a later hold. The wait ends half of
`gateway_overload_grace_millis` after the frame's arrival. Past that time, or without capacity for a lookup, a repeat is still refused. So is one with other content, which would get `id_conflict`.

**Tests.** `LostLedgerBacklogTest.repeatGetsItsResultAlthoughTheRemainingFundsDoNotCoverIt` failed before with one frame and with 100. In the process test, both gateways and `submit` returned the first result.
