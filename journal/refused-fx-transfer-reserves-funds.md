# A refused FX transfer reserves the funds of a later debit

**Found by** a model's independent test of [the release of later debits](later-debit-refused-a-held-one.md). The bug is open.

**How it shows.** EUR is lost, and probes are strict. An FX transfer debits 50 from a USD account with 100, and has an unfunded GBP leg. The next transfer debits the 100. Both were refused as `overloaded`
in all ten attempts of that request.

**Cause**, by reading. USD clears the FX transfer and reserves its 50, so it does not clear the next debit. When the gateway refuses the FX transfer for GBP, it neither releases the 50 nor probes that debit again.
The reservation expires within 1 s, but each attempt renews it.

**Why it stays open.** No fix was built. These were rejected, by reasoning:

| Option | Why |
|---|---|
| Release and probe again after each such refusal | A frame of such transfers would take a round trip for each, and quadratic work on replicas that are nearly full. The hold would lose its limit of 200 ms. |
| A held transfer reserves nothing | The probe that finally clears it must reserve its debits, or later ones are cleared against the same funds. |

**Tests.** `LostLedgerBacklogTest.refusedFxTransferDoesNotReserveTheFundsOfALaterDebit` is expected to fail. In `fxTransferThatNoLedgerClearsReservesNoFunds` the USD leg is unfunded too, and the debit commits.
