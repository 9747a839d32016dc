# The first request to a new cluster could time out

**Found by** a process test whose first request after `cluster start` got `sequencer_unavailable`, once, on a loaded machine. Its logs were not kept, so the cause of that run is inferred.

**Cause.** A new log's leader answers no read until replicas in [two zones have reported](first-token-on-empty-disks.md). It dropped such requests, and a gateway sends one again only with a later read.
A lone read thus failed after 2 s, although the report came a moment later.

**Fix.** The leader keeps each gateway's last request, whose answer covers the earlier ones.

**Cost.** None.

**Test.** `SequencerCommitTest.readOnANewLogIsAnsweredOnceASecondZoneHasReported`.
