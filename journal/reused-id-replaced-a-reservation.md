# A reused id replaced another transfer's reservation

**Found by** a model's independent test of admission with a lost ledger, on real processes.

**How it showed.** With EUR lost, each request had a debit of 10,000, its id again with an amount of 1, and 9,000 debits of 1. Those were admitted and stalled. After eight requests, USD was unavailable until EUR returned.

**Cause.** A replica took an equal id for a repeated probe, and replaced the reservation of 10,000 by 1.

**Fix.** Only an equal amount replaces a reservation. Another is added to it, and both end when the id is executed.

**Cost.** Until then, the conflicting transfer's amount is reserved too.

**Test.** `WaitProbeTest.reusedIdDoesNotReplaceTheReservationOfAnotherAmount`.

## Two principals

A model's independent test of that fix halted USD with equal ids and amounts from two principals, because a probe has no principal. The gateway now adds a multiple of the principal's number to the probed id,
and the replica does the same when it executes the transfer. No message changes. Two principals that may debit one account could still choose different ids that collide.
The test is `DebitReservationTest.equalIdsOfTwoPrincipalsHaveSeparateReservations`.
