# One replica's large heap let waiting work halt the other two

**Found by** a model's independent test of the core, on unchanged processes.

**How it showed.** USD had one replica with 2 GiB and two with 160 MiB. With EUR paused, gateways admitted 39,996 dependent transfers. The small replicas paused, and USD refused everything.

**Cause.** A relay reported the heap credit of the fastest replica. By reading, the first answer to a probe likewise decided whether it was strict.

**Fix.** The relay reports the second largest credit of the live replicas, with that replica's saturation. Any answer that asks for strict probes makes the ledger's next ones strict for 0.5 s.

**Rejected, by reasoning.** With the smallest credit, one replica that is catching up, or a standby with many ledgers, would limit every transfer.

**Cost.** The credit can be one report older. The smallest replica and the standby can still pause until the stall ends, which leaves a majority.
`burstOfDependentDebitsFitsTheSmallestHeap` is the expected failure; it has no standby.

**Test.** `LostLedgerBacklogTest.burstOfDependentDebitsFitsTheSmallerHeapsOfAMajority` failed before the fix. The process test now holds, with 4,509 transfers waiting. The change to the probes has no test of its own.
