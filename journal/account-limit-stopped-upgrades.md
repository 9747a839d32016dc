# A node's account limit stopped a cluster that version 1.0.0 serves

**Found by** a model's independent test of the memory limits. With 256 MiB heaps and 2.2 million accounts, no ledger took a transfer after the upgrade.

**Cause.** [An earlier fix](absent-copy-account-heap.md) stopped loading and executing at 125% of the accounts' share. Earlier releases have no such limit, and this data takes 132%.

**Fix.** That part of the fix is undone, which also removes a comparison from each slice. The upgrade from 1.0.0 holds at 256 and 160 MiB.
In the rolling upgrade from format 2 every node becomes ready. That script still exits with 1, because its last transfers get `insufficient_funds`: its 50,000 earlier ones draw on a balance of 100.

**Rejected.** Letting accounts take the id budget only raises the threshold. The 51 bytes of an account are an upper estimate, so such a limit could still refuse data that fits.

**Cost.** A node whose accounts exhaust its heap exits at each start again. That takes openings which the relays failed to limit, or a lowered heap. Two expected failures in `AbsentCopyHeapTest` show it.

**Test.** `AbsentCopyHeapTest.nodeServesAccountsAboveTheirShareOfTheHeap`.
