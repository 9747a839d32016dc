# A copy of a diverged replica outvoted the correct ones

**Found by** a model's independent test of the operator's tools. A move copied a diverged replica while the others were paused. Each of those then lost a vote by one to two, and
copied the wrong state. `status` printed "no problems".

**Cause.** A snapshot needed no second sibling's agreement, and the relay counted the copy as an independent vote. An emptied disk and a rebuild had the same defect.

**Fix.** A durable marker names a copy's source. While it exists, the replica sends no hashes to the relays, and compares them with its other siblings' itself. An equal hash of the accounts
confirms it, and any differing hash makes it rebuild. It then sees that its siblings disagree, and executes the history. `status` also reports differing hashes at one position.

Two replicas that lagged behind a lone survivor could also both copy it, and confirm each other. They now execute that lag, up to 256 MiB by default, unless the history is unavailable.

Requiring agreement before the copy would have been simpler. But under load two replicas have a comparable hash only once in 2^20 positions, and with one sibling down a replica would execute
the whole history.

**Cost.** An unconfirmed copy outvotes nobody. A correct copy rebuilds once more if the sibling that it is first compared with has diverged.

**Limits.** Two copies of one source still confirm each other; otherwise a ledger that was rebuilt from its last copy would never vote again. A record that was altered before a replica stored it
also reaches a sibling that fetches that history, and those two then agree. In both cases the correct replica is outvoted, and every copy ends with the wrong balance. `DivergencePropagationTest` has an expected failure for each.

**Measured.** The tester's script, with the checkpoint's chain checksum recomputed: the diverged replica and the target each rebuilt once, the others never, and `verify` passed on all four.

**Tests.** `DivergedReplicaTest.copyOfADivergedReplicaDoesNotOutvoteACorrectOne`, `laggingReplicasCopyNoSnapshotOfTheLoneSurvivor` and `confirmedCopyOutvotesItsSourceAfterALaterDivergence`; `ClusterStatusTest`.
