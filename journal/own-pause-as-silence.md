# A paused gateway reported healthy ledgers as lost

**Found by** a model's independent test of the relays, on unchanged processes.

**How it showed.** With leaf relays, 25 pauses of a gateway for 0.7 s made about 30 of 1,100 reads, and a few transfers, fail with `ledger_unavailable`.

**Cause.** A relay's report became stale once another relay's was 500 ms newer. The first report that a gateway read after its pause thus made all
others stale, and a leaf's report covers only some ledgers. A relay likewise counted its own pause as its replicas' silence, which the other zones hid
unless their relays paused too.

**Fix.** Both measure silence on a clock that advances by at most 150 ms between two reports, or two updates of the health. Those are normally at most
100 ms apart.

**Cost.** A peer that fails during a node's pause is noticed up to 450 ms after the pause ends, and not at once.

**Test.** `OwnPauseTest`, for the gateway and for the relays. Both failed before the fix.
