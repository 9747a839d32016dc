# A journal without its last outcomes passed as intact

**Found by** simulator seed 24000417, and on real processes by a model's independent test of the history.

**How it showed.** After one replica's journal was cut by its last frames, a balance read at an earlier position showed one leg of an FX transfer. The
undecided records also reached siblings and the archive through snapshots, and a statement then made every replica rebuild.

**Cause.** A start compared only the journal's last mark with the checkpoint. A sync that adds only outcomes does not move the mark. The checkpoint had
applied those outcomes, so nothing decided the records again, and `UndoLog` took an undecided record for one without effect.

**Fix.** `HistoryVerifier` requires an outcome for each record through the checkpoint that the checkpoint does not list as undecided. It runs in the background
before a start changes any history file, on a copied snapshot, before an archived snapshot gets its manifest, and in `restore`. `HistoryScanner` also refuses a block
with an undecided record at a decided position, which covers every background reader.

**Rejected, not built.** A sync number in the checkpoint is cheaper to compare. It would miss damage in existing data, and a stale segment that is not yet sealed.

**The simulator.** It now rolls back, loses, misplaces and cuts single files. That alone was too weak. Without the fixes, 11 of 4,000 seeds failed, 8 of them on another
ledger's file: traffic rarely leaves a journal whose last sync has only outcomes, and few reads reach those records. `LateOutcomeFault` creates that state, and
then reads the replica's whole history. With it, 20 of the first 1,000 seeds fail without the fixes, 15 of them on a missing outcome. None fails with them.

**Cost.** A start reads the journal twice, and each unsealed segment that was written undecided once. A replica with this damage rebuilds.

**Tests.** `ReplicaDamageTest.journalThatLacksAnAppliedOutcomeIsRefused`, `HistoryTest.noReaderGetsAnUndecidedRecordAtADecidedPosition`, and the seed in `SimulationTest`.
