# Containing a stalled ledger

**Problem.** When a ledger and its standby are both down, the transfers already sequenced on it wait, and their amounts
stay in the bounds of their accounts on other ledgers. Well-funded makers absorb that. A busy customer does not: its
balance is a random walk that keeps returning to zero, where the bounds cannot settle a debit. That debit waits too,
which lowers the lower bound and stalls the next one.

`bin/scenario stalled-ledger` pauses the four replicas of EUR, and adds 8,000 FX transfers on EUR and USD to those that
the load has in flight. The figures below are at 100,000 transfers a second on 10 million accounts, on a 32-core machine
that other work kept at a load average of 50 to 75.

| Rule for refusing an account's debits | Waiting on USD after 1 s | After 20 s | After 100 s | Rate of the transfers that avoid EUR |
|---|---|---|---|---|
| At 2,048 stalled checks (the first design) | 14,460 | 34,813 | not run | 95.9% at 20 s, and falling |
| Also at 16, while the lower bound is near the limit | 12,658 | 13,514 | 15,573 | 99.2% to 100.2% |

The first design met its requirement for the first 10 s, so a short test passed. But the waiting transfers grew by 1,500
a second, and faster over time. At 125,000 stalled checks a ledger refuses every debit, which USD would have reached
within about 80 s.

**The rule.** An account whose first unsettled check has not moved for a second, and which has 16 of them, refuses debits
while its lower bound is closer to its overdraft limit than to its upper bound. Credits still arrive and raise the lower
bound, and then debits resume. A debit that gets through on a stale report and stalls widens the bounds, which raises
the threshold, so the leak limits itself. The rule uses the existing list of saturated accounts, and changes no message.

| Rejected, by reasoning | Why |
|---|---|
| A cap of 16 alone | Stalled checks never leave, so the busiest accounts would refuse debits for the whole outage. The top 1,000 have about a quarter of the customers' debits. |
| Reporting each account's headroom, and comparing amounts at the gateway | It is exact only for one debit per report, and the busiest account has dozens. It still needs a margin. |
| A threshold of one stalled check | An account with one waiting debit would refuse small debits that its bounds settle. |

**Cost.** A debit that the bounds would have settled can be refused as `overloaded`: 0.6% of the transfers that avoid EUR
in the second run.

**Ten minutes.** With 30 million accounts, the waiting transfers on USD went from 12,270 to 19,884, the other transfers
kept 99.5% of their rate or more after the first second, and the log stayed at 160 MiB. Resident memory did not level
off: the sum over the 23 running nodes grew steadily from 18.3 to 26.2 GiB. The few waiting transfers cannot explain
that. The likely cause is id indexes and heaps growing toward their budgets, but we ran no control without the fault.
The first check allowed 10% of growth in the last three minutes and passed this run, so it now allows 2%.

## A stopping gateway

A rolling restart refused 8.4% of 50,000 transfers a second, with a gap of 3.3 s. We suspected the admission of lagging
ledgers, but the logs showed two gateways taking exactly their drain timeout of 3 s. A stopping gateway refused
transfers but still took reads, so it was never idle, and its clients had no reason to leave. It now refuses both. At
200,000 a second on an idle machine, a rolling restart then refused 0.4%, with a gap of 234 ms.

## Open: replicas that return when every balance is low

`bin/scenario low-balances` kept its full rate while a different ledger's replica was paused in each zone. When the
three resumed together, it had a gap of 1.3 s and refused 343,545 transfers as `overloaded`. This is one run on a busy
machine, and the cause is not known.
