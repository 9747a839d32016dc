# One replica's hung archive path delayed or refused every old retry

**Found by** a model's independent test of [the compared answers](diverged-replica-answers.md), which had introduced it. No release has the bug.

**How it showed.** One replica's requests to the archive hung. Every old retry took 2.1 s, and 15 of 28 requests had a refusal, although two replicas could read the archive.

**Cause.** The gateway always asked the same sibling to confirm an original. That replica kept replying that it still searched, so the next one was asked only after its timeout of 2 s.

**Fix.** After 100 ms, a confirmation also goes to the next sibling. If the siblings are exhausted while an earlier one still searches, the gateway waits for that one. A plain hedge would have
returned an unconfirmed result as soon as the last sibling failed.

Ranking a hung sibling last was rejected, by reasoning: the retry that detects it would still wait 2 s, again whenever the ranking expired.

**Cost.** Behind a hung sibling a retry takes 100 ms longer. If a search takes over 100 ms everywhere, the third replica and the standby read the archive too.

**Limits.** A retry still waits 2 s if the hung replica is the only live sibling. So does the first lookup in 10 s if it is the replica that the gateway asks first, as before the confirmations.

**Tests.** `HungArchiveTest.confirmationLeavesAReplicaWhoseArchiveHangs` failed before. `hedgedConfirmationAwaitsTheOnlySiblingThatCanAnswer` guards the comparison. In the process test,
no request had a refusal, and single retries took 0.15 to 0.23 s.
