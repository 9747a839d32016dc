# Shadows started while the cluster did

**Found by** the run on 120 two-core machines: 30 shadows at the first start, and 80 after every node was restarted. A second first start logged 46.

**Cause.** A relay calls a copy the last one if it hears no other 0.6 s after its own start, or if the others are 1 s behind for 3 s. Processes
started up to 5 s apart, and one relay took 3 s more for its handshakes. 19 of the 46 shadows started within 0.5 s of the first election. We infer that this relay was the first to follow
the log, and so the only one that counted. A shadow loads a second copy just when the machine is busiest.

| Option | Result |
|---|---|
| A longer timeout on a relay that has just started | Not built. A root starts to serve a ledger when its leaf has lost the majority, which is just when the shadow is needed. |
| No shadow in a node's first 30 s | Not built. It delays every last copy that restarts. |
| In those 30 s the copy asks its siblings, but only once the relays call it the last | The shadow came 0.6 s later, and `StoredOutcomeQuorumTest` missed its 700 ms. |
| It asks them every 200 ms throughout | **Chosen** (`StartGrace`). A sibling that served and then fell silent costs no extra time. The files of an earlier shadow end the grace. |

**Cost.** If all copies stop together and only one returns, its shadow starts after 30 s instead of 2 s.

**Tests.** `ShadowTest.copiesThatStartOneByOneNeedNoShadow` and `onlyCopyThatReturnsStartsItsShadowAfterTheGrace`.
