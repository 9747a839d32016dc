# A standby with a full disk refused a principal's holds

**Found by** a model testing the replicas on real processes.

**How it showed.** A principal had its share of open holds when a standby stopped. It posted all of them, and every further hold was still refused as `overloaded`.

**Cause.** The relay merged the refused principals and the free heap of every reporting copy, however far behind.

**Fix.** It merges only the copies that also limit the heap allowance: those at most 1 s behind the second replica. A copy that is further behind can therefore exceed its budget for holds when it catches up, as one that was down always could.

**Test.** `StoppedCopyHoldsTest.resolvedHoldsNoLongerCountTowardThePrincipalsShare`.
