# A sequencer pause let a gateway spend a heap credit repeatedly

**Found by** a model's independent test of the core, on real processes with 256 MiB heaps.

**Symptom.** With EUR lost, two sequencers paused for 3 s under 10,000 dependent payments a second. The gateway admitted 26,353 of them,
against 5,790 without the pause. USD's replicas then took no input until EUR returned.

**Cause.** A gateway capped a ledger's heap charges by the cost in its admission window, because answered operations need no credit. The
window also drops an operation after 500 ms without an answer, so the same credit was available again twice a second.

**Fix.** The cap now includes the expired cost, until reports or outcomes have released those charges. Counting the unanswered operations
instead was not tried: one that times out is never answered, and its cost would stay.

**Cost.** During a sequencer outage a gateway admits one credit, so refusals start sooner on small heaps.

**Test.** `LostLedgerBacklogTest.dependentDebitsDuringASequencerPauseFitTheHeap` fails without the fix. The finder's script now holds, with 6,072 admitted.
