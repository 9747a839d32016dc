# The memory check passed only with a local default

**Found by** a model's independent review of the tests' history.

**How it showed.** `stalled-ledger` allows 2% growth. With the id budget of `init` it [had measured 7.2%](stalled-ledgers.md), and it passed
once `89d0572` gave local clusters a budget that is allocated at start. The scenario now leaves `id_memory_percent` unset again.

**Cause.** By default the id filters grew as ids arrived, for hours. The stall did not cause that growth.

**Fix.** Ids never expire, so a filter must grow, lose precision, or take its budget early. It now opens at the size that its keys need, and the background thread
then brings each page to the budget, whatever the load. The default of 33% is unchanged.

**Rejected, by reasoning.** Allocating the default before the replica opens, like a configured budget, would make every start touch up to 8 GB first.

**Measured.** One run of `stalled-ledger --rate 20000 --accounts 1000000 --ledger-nodes 2 --set heap_mebibytes=1500`, for 600 s on a loaded machine, met every check.
The filters stayed at 2,321 MiB. Resident memory grew 0.9%, or 105 MiB, and one zone's live heap 0.6%, or 9 MiB. The filters also enlarge the base of those percentages.
One run without the fix also met the limit at this size, with 1.6% and 0.8%, while its filters grew from 139 to 311 MiB. So these runs show only that
the filters are now level. The size that had measured 7.2% was not run again.

**Cost.** An idle ledger node holds about a quarter of its heap. A local cluster from an earlier release that lacks the setting does too, which the changelog says.

**Test.** `IdMemoryTest.defaultBudgetKeepsMemoryLevel`.
