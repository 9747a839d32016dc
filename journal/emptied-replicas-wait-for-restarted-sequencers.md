# Emptied replicas and restarted sequencers wait for each other

**Found by** a model testing the backup on real processes.

**Symptom.** Every ledger node lost its disk while the sequencers restarted on theirs. The archive was current, but nothing was admitted again.

**Cause.** A cycle. `RestoreLoader` reads the archive only with a committed root. Only a verified leader announces roots, and after a restart a leader is verified only by replicas above position 0.

**Open.** No fix was tried. The verification protects against a log that is behind its replicas, so it cannot simply be dropped.

**Test.** `StalledRecoveryTest.emptiedReplicasRebuildAfterTheSequencersRestart` is an expected failure. Its control keeps the sequencers running.
