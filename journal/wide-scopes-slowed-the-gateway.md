# A token with many ranges cost five times the CPU

Found by a model comparing a gateway with that of 3.0.0: 56 us for each transfer in place of 11.5, with the payer in the last of 1,024 ranges.

**Cause.** Since [scopes stay encoded](token-scopes-filled-the-heap.md), each check decoded every range that it passed.

| Option | Assessment, by reasoning |
|---|---|
| Keep decoded ranges for each connected token | Six times the counted size or more, for as many tokens as connect |
| Remember the last matching range | No gain if the payers vary |
| **A binary search over the ranges' offsets, sorted by first account** | 4 bytes for each range, whose encoding has at least 4. Chosen. |

The first check of a scope with 16 or more runs builds the index, so only gateways have it, and only for tokens in use.

**Cost.** Such a scope takes at most twice its counted size. Ranges may overlap, so a check still decodes those between the account and the start of
its range, and for a forbidden account all that start below it.

**Test.** `WideScopeTest` compares the answers with those of a plain list, and the time for 1,024 ranges with that for 16.

**Result.** The same run takes 13.2 us for each transfer, and 3.0.0 took 13.0 beside it, on a busy machine.
