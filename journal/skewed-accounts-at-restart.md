# Skewed account numbers exhausted the heap at each restart

**Found by** a model's independent test of the account table's fixes, on real processes.

**Symptom.** With 4.5 million accounts in a sixteenth of the hash range, all three replicas of 384 MiB ran out of memory at every start.

**Cause.** Loading a checkpoint allocated equal segments for all accounts first. Most stayed empty, and the others grew to hold every account again.

**Fix.** Only the directory is sized first, and segments grow as their accounts arrive.

**Cost.** Inserting 5 million accounts in checkpoint order took 383 to 643 ms of CPU time instead of 144 to 157 ms, in three runs each on a loaded machine.

**Test.** `AccountTableTest.reservedCapacityTakesNoSlotsUntilAccountsArrive`.
