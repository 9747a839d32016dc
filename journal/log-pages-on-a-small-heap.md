# A log page held one old repeat on a tiny heap

**Found by** the simulator: seed 25021952 reached its event limit while it read the log.

**Cause.** A page could list one unread original for each 64 KiB of heap, and that seed's heap allowed one. Each repeat then cost a round trip to every ledger.

**Fix.** A page may list at least 256, which take about 25 KB. Heaps of 16 MiB or more are unaffected.

**Test.** `QueryAnswersTest.aLogPageResolvesManyRepeatsOnATinyHeap`, and the seed in `SimulationTest`.
