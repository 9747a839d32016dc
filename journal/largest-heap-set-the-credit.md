# One replica's large heap let waiting work halt the other two

**Found by** a model's independent test of the core, on unchanged processes.

**How it showed.** USD had one replica with 2 GiB and two with 160 MiB. With EUR paused, gateways admitted 39,996 dependent transfers. The small replicas paused, and USD refused everything.

**Cause.** A relay reported the heap credit of the fastest replica. By reading, the first answer to a probe likewise decided whether it was strict.

**Fix.** The relay reports the smallest credit of the replicas and the standby, with that copy's saturation. Any answer that asks for strict probes makes the ledger's next ones strict for 0.5 s.
A copy that is over 1 s behind the second replica is left out, so one that is catching up or has stopped limits nothing. The credit's position comes from a copy
that is at most 100 ms behind, because gateways charge operations until that position passes them.

**First attempt.** The second largest credit kept a majority running, but the smallest replica still paused.

**Cost.** The smallest heap, which may be a standby's, limits the operations in flight.

**Tests.** In `LostLedgerBacklogTest`, `burstOfDependentDebitsFitsTheSmallerHeapsOfAMajority` failed before the first attempt, and `burstOfDependentDebitsFitsTheSmallestHeap` after it.
The process test held after the first attempt, with 4,509 transfers waiting. The change to the probes has no test of its own.

## Why it stays open

A copy that is down reports no credit, and may return with any heap. What its siblings admitted meanwhile is sequenced, and cannot be withdrawn. To guarantee that it fits, gateways would have to
refuse every transfer that might wait while one copy is down. Such a smaller copy therefore pauses until the stall ends, and the others answer. By reading, a burst that uses its node's pooled
credit can also exceed a smaller standby that hosts other ledgers than that node.

`LostLedgerBacklogTest.burstDuringItsPauseFitsTheSmallestHeap` is expected to fail.
