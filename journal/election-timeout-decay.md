# The election timeout did not grow during slow elections

**Found by** `SequencerFailoverTest.commitsOnMachinesSlowerThanInitialTimeout`, when the log's commit markers changed its schedule.

**Symptom.** With one sequencer down, 100 ms of latency and 200 ms for each fsync, the group went through 16 terms in 25 s without a leader.

**Cause.** A new term added 50 ms to the timeout of 100 ms, and each second took 50 ms off again. An election that takes a second never got a longer timeout.

**Fix.** The timeout shrinks only once the term has a leader. Over 200 seeds of that scenario, committing 20 chunks took 41 simulated seconds on average
and at most 66 s. Before the commit markers and this fix it took 73 s on average and up to 178 s, and one seed committed nothing for 60 s.

**Cost.** After several failed elections, the timeout stays long until one succeeds.

**Test.** `SequencerFailoverTest.timeoutGrowsDuringSlowElections`.
