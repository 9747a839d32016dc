# The memory check passed only with a local default (open)

**Found by.** A model's independent review of the tests' history.

**How it showed.** `stalled-ledger` allows 2% growth. With the id budget of `init` it [had measured 7.2%](stalled-ledgers.md), and it passed
once `89d0572` gave local clusters a budget that is allocated at start.

**Cause.** By default the id filters grow as ids arrive, up to their budget. The stall does not cause that growth.

**The check.** `stalled-ledger` and `steady-load` again leave `id_memory_percent` unset, unless `--id-memory-percent` is given.

One short run on a loaded machine (100 s at 20,000/s, 1 million accounts) then missed the limit: resident memory grew 2.2%, and one zone's
live heap 3.6%, or 37 MiB. The filters of all nodes grew by only 6 MiB in that interval, so they are not the whole cause. The rest was not identified.

**Why it is open.** Ids never expire, so a filter must grow, lose precision, or be allocated at start. The last was not tried: a local cluster
from 1.0.0 has no such setting and would allocate gigabytes after its upgrade.

**Test.** `IdMemoryTest.defaultBudgetKeepsMemoryLevel` is an expected failure. Its control sets the budget.
