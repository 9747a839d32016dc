# The memory check passed only with a local default

**Found by** a model's independent review of the tests' history.

**How it showed.** `stalled-ledger` allows 2% growth. With the id budget of `init` it [had measured 7.2%](stalled-ledgers.md), and it passed
once `89d0572` gave local clusters a budget that is allocated at start. The scenario now leaves `id_memory_percent` unset again.

**Cause.** By default the id filters grew as ids arrived, for hours. The stall did not cause that growth.

## Why it stays open

Ids never expire, so a filter must grow, lose precision, or take its budget early. `84415748` took the budget in the background after each start, and was reverted.

One run of each build, with `stalled-ledger --rate 20000 --accounts 1000000 --ledger-nodes 2 --set heap_mebibytes=1500`, for 600 s on a loaded machine:

| Filters | Their size | Growth of resident memory | Growth of one zone's live heap |
|---|---|---|---|
| Growing | From 139 to 311 MiB | 1.6% | 0.8% |
| Allocated early | 2,321 MiB | 0.9% | 0.6% |

Both meet the limit at this size. The size that had measured 7.2% was not run again. Early allocation lowers the growth only by using seven times the memory,
and an idle node then holds a quarter of its heap. That helps the check and no user, and `id_memory_percent` already offers it.

**Test.** `IdMemoryTest.defaultBudgetKeepsMemoryLevel` is expected to fail.
