# A sequencer with a hung read kept its relay

**Found by** a model's reading of `BatchFeed`, and then shown in a simulation.

**How it showed.** A relay that needed batches from a hung disk got heartbeats and no batch, and a relay leaves a sequencer when it is silent.

**Cause.** Heartbeats depended only on the Raft state.

**Fix.** A subscription that waits for the disk gets no heartbeat once no read has completed for 2 s. Stopping them during every read would make a relay rotate without end among three slow disks.

**Cost.** A relay also leaves a sequencer whose read of 1 MiB takes about 2.4 s.

**Test.** `LogRepairTest.sequencerWhoseReadHangsStopsItsHeartbeats`.
