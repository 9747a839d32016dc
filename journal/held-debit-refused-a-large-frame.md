# A held debit caused refusals in a large frame

**Found by** a model's independent test of [the release of a frame's debits](later-debit-refused-a-condition.md). No release has the bug. Two variants are open.

**How it showed.** EUR was lost, and USD's probes were strict. One request had an unfunded debit, and then 9,900 funded debits of 99 other accounts. 8,192 committed, and 1,708 were refused as `overloaded`.

**Cause.** The hold released the whole frame and probed it again. A replica records only 8,192 debits per 500 ms by id. The others stayed in their accounts' sums, and counted against their own next probe.

**Fix.** The gateway releases and probes again only the items that were not strictly cleared, and later ones with a debit or condition on an account of such an item. The others keep their answers and reservations.

| Rejected, by reasoning | Why |
|---|---|
| Recording every debit | Its heap would have no bound, on a replica that is nearly full. |
| Clearing no debit that cannot be recorded | It would refuse large frames that have no held transfer. |
| A third answer, which defers an item until the replica can record it | It would fix the open variants too, but changes the protocol and lets one connection delay the probes of all others. |

**Cost.** A probe that inherits answers expires with them, up to 200 ms earlier than a new one.

**Tests.** `LostLedgerBacklogTest.heldDebitDoesNotRefuseALargeFrameOfOtherAccounts` committed 8,192 before. In the process test, all 9,900 committed in each of three requests.

**Open variants.** No fix was built for either.

| Variant | Process test | Expected failure |
|---|---|---|
| Debits past the first 8,192 share an account with a held one, directly or through other transfers. They still count twice. | Of 10,000 transfers on shared accounts, 488 were unfunded. 1,186 others were refused before the fix, and 1,155 after it. | `LostLedgerBacklogTest.heldDebitDoesNotRefuseALargeFrameOfItsOwnAccount` |
| A replica reserves funds on only 8,192 accounts per 500 ms, and clears no debit of another. | Of 9,900 debits of different accounts, 991 were refused, also without an unfunded one. | `WaitProbeTest.strictProbeClearsAFrameOfDistinctPayers` |
