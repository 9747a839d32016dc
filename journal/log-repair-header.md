# A repaired log segment had no header

**Found by** a model's independent test of the sequencers, on real processes.

**Symptom.** A leader's active segment was truncated to 0 bytes. The leader logged a repair, was ready and acknowledged more transfers.
Its next start deleted the file, and with one other disk emptied those transfers were lost.

**Cause.** The repair wrote the entries and not the header, and cleared the damage flag without reading the file.

**Fix.** A repair writes the header too, and counts only after the whole file has been synced, evicted from the page cache and read back.
A start keeps a file with a damaged header if its first entry is intact and has the index in the file's name, which also
recovers the files that the previous release left in this state.

**Cost.** A repair reads its segment twice on the log's write queue.

**Tests.** `LogRepairTest.repairRestoresTheHeader` and `startKeepsTheEntriesAfterADestroyedHeader`.
