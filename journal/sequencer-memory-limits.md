# Three structures of the sequencers had no effective limit

**Found by** a model's review of the code. Each showed in a simulated group; none was driven to an exhausted heap on real processes.

| Structure | Cause | Fix | Test in `SequencerLimitsTest` |
|---|---|---|---|
| The active segment | Only a batch ended it, so commands and time entries grew it without limit, and a start reads it into memory. | Any entry ends a full segment. The newest batch can now be dropped, so a new relay then gets an empty one, as after a restore. | `commandsWithoutBatchesDoNotGrowTheLog` |
| The index of the retained segments | Retention counted disk bytes. By calculation, 64 segments of 65,536 small entries take up to 176 MB of heap. | `log_index_bytes` bounds it. Optional segments are dropped, and needed ones are [compacted](full-log-index.md) and finally stop admission. | `admitsNothingWhileNeededSegmentsExceedTheIndexLimit` |
| A gateway's unplaced chunks | `gateway_max_unplaced_bytes` counted only records, which for one transfer are far smaller than the chunk's objects. | Each chunk beyond one window also counts 1 KiB, which is an estimate. | `backlogOfSmallChunksCountsWithItsObjects` |

**Cost.** With a small heap and small batches, a lagging third replica loses the log's protection sooner.
