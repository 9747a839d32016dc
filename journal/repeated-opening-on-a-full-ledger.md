# A repeated opening was forbidden on a full ledger

**Found by.** A model's comparison of the manual's statements.

**How it showed.** One page called a repeated import safe, and another said that a ledger without memory for more accounts refuses a repeated
opening. In a simulation, none of 1,020 repeats got its first result.

**Cause.** Only execution recognized a repeat, and the gateway refused every opening before that.

**Fix.** The gateway looks such an opening up like an old retry. If the lookup cannot wait, the refusal is retryable. An opening
whose lookup finds no decided original, or whose gateway has no token lease, is still `forbidden`.

**Cost.** One round trip to a replica for each opening on a full ledger.

**Test.** `AccountCapacityTest` fails without the fix.
