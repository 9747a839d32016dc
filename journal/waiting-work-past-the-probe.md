# Waiting work that passed its limits still paused a healthy node

**Found by** a model's reading of [the limit on waiting work](waiting-work-admission.md), and by running one of its tests with other seeds. All three cases then showed
in the simulator. None was tried on real processes.

**How it showed.** With EUR lost, a node of USD or GBP exceeded its heap for undecided operations and paused its input, so independent transfers stopped.

| Trigger | Cause | Fix |
|---|---|---|
| A pipeline in which each transfer spends the previous one's credit | Each was probed before its predecessor was executed, so its account looked idle. | Near the limit, probes are *strict* on all of the operation's ledgers: they clear only checks that decided funds cover. |
| A burst of dependent debits, in 19 of 30 seeds | One probe just before the stall was detected cleared a whole frame for 0.5 s, through ten renewals of the credit. | What a strict probe would not clear is cleared only until the next renewal. A replica that has made no progress for 25 ms offers only its free heap, until it counts as stalled. |
| Debits in a stall's first 200 ms, on accounts with 45,000 waiting legs | New chains had a limit only on a stalled replica. | The limit always applies. |

By reading, a gateway could also combine one zone's minimum credit with another's report of no saturation. It now takes both from one report.

**Failed attempts.** Strict probes and the smaller credit alone left the burst failing in 16 of 30 seeds; a trace then showed the old clearance. The first two
pipeline tests passed without a fix, probably because the first probe waits 20 ms for its links, which broke the pipeline. The test now delays sequencing by 40 ms.

**Cost.** A probed operation is evaluated and reserved twice, and may be probed again after a report. Strict probes refuse
[some transfers that would not wait](wait-probes-on-independent-accounts.md). Above 80% of its budget, a healthy node delays a chain until the account's passed legs are decided.
`WAITS` has two more fields, which earlier builds ignore.

**Tests.** In `LostLedgerBacklogTest`, `pipelineOfDependentTransfersFitsTheHeap` and `chainsThatStartBeforeTheStallIsDetectedFitTheHeap` failed before the fix.
`burstOfDependentDebitsBeforeTheLossIsNoticedFitsTheHeap` now passes with seeds 1 to 30. The four earlier process tests of a lost ledger still hold.
