# A sequencer that survived in a partition skipped the rollback check

**Found by** a model's independent test of the core, on real processes.

**How it showed.** One zone was cut off while the others committed and archived a payment, and then returned with empty disks. After the partition, the same money was paid again. This is beyond the fault model,
but the archive had the later position.

**Cause.** The [check's](rolled-back-cluster.md) result lasted for the life of a process, as if a running sequencer had every committed entry. The survivor also passed it to its peers.
The replicas' reports had the same fault: an old one, or one from the isolated zone, was enough.

**Fix.** A leader that was elected without two trusted votes records its term in its first no-op. A sequencer that sees a higher such term discards its result, reads the archive again and ignores
its peers' earlier results. Clearing it on the leader alone would not do, since the survivor can be a voter and lead next. A leader also admits only after new reports from two zones.

**Cost: availability.** The log now waits for the archive after a simultaneous restart of two sequencers, and not only of three. Without replicas in two zones, no ledger had a majority anyway.

**Tests.** `IsolatedSurvivorTest`. `LostLogTest` now sends its scripted report from every zone, so that its leader still admits.
