# After a crash of all nodes, a lost ledger halted a healthy one

**Found by** a model's independent test of the core, on real processes with 256 MiB heaps.

**Symptom.** 3,200 transfers committed in 0.4 s, every node was killed, and all but EUR's restarted. USD refused every transfer until EUR
returned, while `status` showed it ready. With 3 s between the burst and the crash, USD committed.

**Cause.** Gateways release an operation's heap charge at its outcome, but replicas synced outcomes once a second, and relays keep them only
in memory. After the crash, a second of FX transfers and their dependents waited for EUR again. No credit had covered that, so USD's replicas
reached their heap limit and took no input.

**Fix.** A replica also syncs when its unsynced input, at an estimated 128 bytes of heap for a byte, would fill half of its part of the budget.

**Not chosen.** Keeping the charge until the outcome is durable would be an exact bound, but it puts every replica's fsync on the path of admission.
So a remainder is left: the input that arrives during a sync is not bounded, which matters if all copies' disks are slow just before the crash.

**Cost.** Busy replicas with small heaps sync more often. [The fixes were timed together](cost-of-the-fixes.md).

**Test.** `ForgottenOutcomesTest` fails without the fix, and the finder's script now holds. The remainder is its expected failure.
