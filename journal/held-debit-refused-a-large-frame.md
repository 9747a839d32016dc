# A held debit caused refusals in a large frame

**Found by** a model's independent test of [the release of a frame's debits](later-debit-refused-a-condition.md). No release has the bug. It is open.

**How it showed.** EUR was lost, and USD's probes were strict. One request had an unfunded debit, and then 9,900 funded debits of 99 other accounts. 8,192 committed, and 1,708 were refused as `overloaded`.

**Cause.** The hold released the whole frame and probed it again. A replica records only 8,192 debits per 500 ms by id. The others stayed in their accounts' sums, and counted against their own next probe.

**Failed attempt.** The gateway probed again only the items that were not strictly cleared, and later ones on their accounts. All 9,900 then committed.
It was undone after a model's independent test had halted USD in two ways, which is worse than a refusal that a retry ends:

- A kept answer was up to 200 ms old. No reservation protects a condition or an overdraft limit, so 300 transfers were admitted and stalled.
- The release of a repeat in the same request also released its original, whose answer was kept.

| Rejected, by reasoning | Why |
|---|---|
| Recording every debit | Its heap would have no bound, on a replica that is nearly full. |
| Clearing no debit that cannot be recorded | It would refuse large frames that have no held transfer. |
| A third answer, which defers an item until the replica can record it | It would fix the variants too, but changes the protocol and lets one connection delay the probes of all others. |

**Test.** `LostLedgerBacklogTest.heldDebitDoesNotRefuseALargeFrameOfOtherAccounts` is an expected failure. The attempt did not cover two variants:

| Variant | Process test | Expected failure |
|---|---|---|
| Debits past the first 8,192 share an account with a held one, directly or through other transfers. They still count twice. | Of 10,000 transfers on shared accounts, 488 were unfunded. 1,186 others were refused before the attempt, and 1,155 with it. | `LostLedgerBacklogTest.heldDebitDoesNotRefuseALargeFrameOfItsOwnAccount` |
| A replica reserves funds on only 8,192 accounts per 500 ms, and clears no debit of another. | Of 9,900 debits of different accounts, 991 were refused, also without an unfunded one. | `WaitProbeTest.strictProbeClearsAFrameOfDistinctPayers` |
