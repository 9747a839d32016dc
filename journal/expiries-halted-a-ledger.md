# Expiries halted a healthy ledger

**Found by** a model testing the capacity limits, on unchanged processes.

**How it showed.** 1,250 USD/EUR holds of 16 legs had one deadline, at which EUR's replicas were paused. With heaps of 160 MiB, USD stopped executing with 421 expiries waiting.

**Cause.** `HoldExpirer` appended its chunks without admission. An open part takes 128 bytes of 2% of the heap, and a waiting expiry's part 1,456 bytes of 8%. It also
used the relays' view of availability, in which a ledger that reports but executes nothing is available.

**Fix.** `AdmissionControl.tryAdmitExpiry` charges each expiry to the heap allowances, and uses admission's own availability. A later sweep repeats one that does not fit.

- Expiries have a count of their own. The count of the clients' operations is capped by the window's cost in flight, which expiries are not part of. And a client's
  chunk can be open while an expiry's is appended, so a shared count would release its charge early.
- A saturated ledger's minimum allowance is renewed with every report. Clients then need a probe that all ledgers answer. An expiry instead waits until each of its
  ledgers has reported the previous ones.

**Test.** `LostLedgerExpiryTest.expiriesBeforeTheLossIsNoticedFitTheHeap`. Without the fix, all 1,000 expiries waited, with 18.9 MB of parts against a budget of 16.
