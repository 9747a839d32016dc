# Colliding account numbers stalled every relay

**Found by** a model's independent test of the fixes for hashes and connections, on real processes.

**Symptom.** A member with 120,000 chosen accounts sent dependent transfers on two ledgers. A third ledger then had gaps of up to 3.5 s, and refusals.

**Cause.** The relay's map of chains probed linearly under a public hash. So did four smaller maps of the balance reads.

**Fix.** They are `java.util` maps, whose colliding keys form a tree. That needs no secret key on the relays. The longest gap was then 0.2 s.

**Cost.** A boxed key for each chain link.

**Test.** `ChainSetTest`.
