# A full log index stopped every ledger

**Found by** a model's independent test of the core, on real processes with `log_index_bytes=200000`. No release had the bug; [the index limit](sequencer-memory-limits.md) introduced it.

**Symptom.** One USD replica was down, and a second could not reach the leader or was moving to a stopped node. USD kept committing, but pinned its segments. When their index reached the limit, EUR transfers were refused too.

**Cause.** A pinned segment kept 42 bytes of heap for each entry, and the only response to the limit was to stop admission.

**Fix.** Above half of the limit, a sequencer compacts the index of further pinned segments to one slot for each block of up to 1,024 entries or 128 KiB. A block has one term, so terms stay exact. A read verifies whole blocks and omits the entries before its start. Recovery compacts too, since the full index of such a log may not fit the heap. No file or message changes.

**Options rejected by reading.** A leadership transfer does not help during the move, where all three indexes fill. Without the limit, the heap would be exhausted instead. Dropping pinned segments would leave acknowledged transfers on too few disks.

**Cost.** A read of a compacted segment takes up to one block more from the disk.

**Second fix.** A pinned log cannot grow forever, so every ledger still stopped once the compacted index or the disk was full. The leader's heartbeat now names the ledgers that
pin more than their share of the segments, and gateways refuse those as `ledger_unavailable`. Dropping their chunks alone would not do, because a session's chunks are ordered, and the other ledgers' would wait
behind them. The leader drops them only at 1.25 times the limit, which a gateway of the previous release can reach. This also confines the segments that a restarted sequencer keeps for a ledger without reports.
It costs one byte in a heartbeat and a bit test for each ledger of an operation, and the index can exceed its limit by about a third.

**Tests.** `LogIndexTest`, `PinnedLogTest`.
