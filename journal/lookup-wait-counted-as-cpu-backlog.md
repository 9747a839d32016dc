# An idle gateway refused retries whose lookups were slow

**Found by** the simulator: seed 97005419 at 31a1203d. It was not reproduced on real processes.

**How it showed.** A healed cluster left 149 calls unfinished. Each resend was refused as `overloaded`, with the cause `gateway_cpu`.

**Cause.** `SubmissionQueues` refuses a whole frame of a long queue after twice `gateway_overload_grace_millis`, 24 ms in that run.
The wait for id lookups counted toward this limit. The refusal discarded the lookups, so each resend started them again.

**Fix.** That limit uses a clock per connection, which stops while the queue's next operation waits for a lookup.

**Cost.** Such a frame stays queued longer. Half of its timeout and the queues' memory limit still bound the wait.

**Test.** `SlowLookupTest.longQueueOfRetriesFinishesOnAnIdleGateway`. The seed passes at 31a1203d with the fix applied.
