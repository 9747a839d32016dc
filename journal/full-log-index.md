# A full log index stopped every ledger

**Found by** a model's independent test of the core, on real processes with `log_index_bytes=200000`. No release had the bug; [the index limit](sequencer-memory-limits.md) introduced it.

**Symptom.** One USD replica was down, and a second could not reach the leader or was moving to a stopped node. USD kept committing, but pinned its segments. When their index reached the limit, EUR transfers were refused too.

**Cause.** A pinned segment kept 42 bytes of heap for each entry, and the only response to the limit was to stop admission.

**Fix.** Above half of the limit, a sequencer compacts the index of further pinned segments to one slot for each block of up to 1,024 entries or 128 KiB. A block has one term, so terms stay exact. A read verifies whole blocks and omits the entries before its start. Recovery compacts too, since the full index of such a log may not fit the heap. No file or message changes.

**Options rejected by reading.** A leadership transfer does not help during the move, where all three indexes fill. Without the limit, the heap would be exhausted instead. Dropping pinned segments would leave acknowledged transfers on too few disks.

**Cost.** A read of a compacted segment takes up to one block more from the disk.

**Still open.** A pinned log cannot grow forever. By calculation, a segment of 65,536 small entries now takes at most 22 KB in place of 2.8 MB, so a 256 MiB sequencer at 1,000 batches/s reaches the limit after more than a day in place of 27 minutes. Then, or when the disks fill first, every ledger still stops. Refusing only the ledgers that pin segments needs a change of the gateways' protocol.

**Test.** `LogIndexTest`. Its `fullCompactedIndexDoesNotStopOtherLedgers` is the expected failure.
