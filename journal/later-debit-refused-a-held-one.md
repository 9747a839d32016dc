# A later debit reserved the funds of a held one

**Found by** a model's independent test of [the hold for funds in flight](wait-probes-on-independent-accounts.md#funds-in-flight). No release has the bug.

**How it showed.** EUR was lost, and USD's probes were strict. An account with 100 got +50, -150, +100 and -100 in one request. The -150 was refused as `overloaded`, and the later two overtook it.

**Cause.** The first probe cleared the -100 and reserved it. Each repeated probe counted that reservation against the held -150, and renewed it.

**Fix.** Before a gateway probes a held transfer again, it releases the connection's queued debits on the accounts whose funds that transfer needs. It then probes their frames again, in order.

| Rejected, by reasoning | Why |
|---|---|
| A replica releases all of a probe's debits before it checks the first | The later debit can be in another frame. |
| Releasing and probing the whole queue | One unfunded transfer would multiply the replicas' work for all unrelated ones. |

**Cost.** One message of link protocol version 4. During a hold, the gateway decodes the connection's probed frames every 20 ms, and a later frame with such a debit can be probed ten times too.

**Tests.** `LostLedgerBacklogTest.laterDebitDoesNotReserveTheFundsOfAHeldOne` failed before with one, two and four frames. In the process test, all four transfers committed in the first attempt.
