# A replica with a full disk made gateways append expiries without end

**Found by** a model testing the replicas on real processes.

**How it showed.** 2,000 holds were posted after one replica had stopped. From their deadline on, an idle log grew by about 52,000 rejected expiries in 30 s.

**Cause.** The stopped copy kept reporting its old holds. The relay merged the first deadline of every copy, and gateways asked each live copy in turn for due holds.

**Fix.** The relay ignores the holds of a copy that is over 1 s behind the second replica. That alone was not enough: while any other hold was due, the test's 50 resolved holds still got 200 expiries.
A gateway therefore asks only the two copies with the least lag. A position in the query would have made a stopped copy delay each of its sweeps until the timeout.

**Test.** `StoppedCopyHoldsTest.resolvedHoldsGetNoExpiry`.
