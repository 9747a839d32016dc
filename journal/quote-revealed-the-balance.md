# Rejections under a standing quote revealed the maker's balance

**Found by** a model testing holds and approvals on real processes.

**How it showed.** A member without funds put the maker's debit first and its own later. The rejection named leg 0 if the maker lacked the amount, and otherwise leg 2. Thirty probes gave the exact balance.

**Cause.** A result names the first failing check, so it also says that all earlier ones passed.

**Fix.** `QuoteRejections` finds the first check of an account that the transfer debits or conditions outside the token's scope. A failure there or later is shown as `reason_withheld`, in results, retries, lookups and events.
The record marks the use of a quote with one more bit of its approved checks, which 3.0.0 ignores. Execution and the log keep the real outcome, so nothing waits for a cluster version.

| Option | Verdict |
|---|---|
| Execute the approved checks last | A partner's approval with an unfunded debit still fails after the maker's. It would also change ranks in the scheduler, the relays and the verifier |
| Refuse transfers whose own legs follow the maker's | Conditions always follow, and the manual's examples have a later credit |
| Withhold the reason of every transfer with approvals | A direct debit would lose `insufficient_funds`, although its id and amount allow only one probe |
| Withhold from the first hidden check on, under quotes | Chosen. An earlier failure does not depend on the maker |

**Test.** `QuoteRejectionTest` tries five kinds of later failure, each with a funded and an unfunded maker. The history checkers now expect the withheld result exactly where the rule applies, by a computation of their own.

**Cost.** A submitter under a quote no longer learns why its later legs failed. Released clients show the code as `unrecognized`. A transfer under a quote allocates one more object in the gateway.

**What remains.** A funded transfer commits if the maker has the amount, and is rejected otherwise. So a member that is willing to trade can lower the amount until one commits. Only a smaller quote or a `min_balance` limits that.
Records that a gateway of 3.0.0 wrote lack the bit, and such a gateway shows the real code.
