# Log pages exhausted a gateway's heap

**Found.** A model's independent test of the limits: eight readers of 100,000 transfers with 64 legs on 40 ledgers stopped a
gateway with 512 MiB.

**Cause.** Pages were budgeted by records. Each ledger could send 4 MiB, and the gateway held all parts until it merged them.

**Fix.** The query carries a byte limit for each part, and `LogPartBudget` reserves their sum from an eighth of the heap. Refusing
at the limit was rejected, because by calculation it would allow a principal only about 30 readers; parts shrink to 1 KiB instead.

**Cost and limits.** Pages are shorter with many ledgers, many readers or a small heap. A replica of the previous release ignores
the limit.

**Test.** `LogPageMemoryTest`.
