# `ledger add` accepted a node whose accounts filled its heap

**Found by** a model's independent test of layout changes.

**How it showed.** In one run, the accounts exceeded their share after the addition, and openings were refused.

**Cause.** Each replica takes 640 KiB before the heap is divided, so an added ledger reduces the accounts' share. Nothing checked that they still fit.

**Fix.** The command reads the status first, and refuses a host whose accounts take over 98% of their share. A host that does not answer is not checked.

**Cost.** One more status request.

**Test.** `LedgerCommandTest.ledgerIsNotAddedToANodeWhoseAccountsFillItsHeap`.
