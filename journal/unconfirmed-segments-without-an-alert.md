# Segments that waited for confirmation raised no alert

**Found by** a model's independent test of the operator's tools.

**How it showed.** With one replica dead and another rebuilt from the third, `status` warned that the disk grows. The archive's lag stayed 0, so `HexmoorArchiveLagging` could not fire,
and `HexmoorDiskRunningOut` was suppressed.

**Cause.** The wait for a second replica's confirmation had a warning, but no metric.

**Fix.** Replicas export `hexmoor_replica_archive_confirmation_wait_seconds`. Above 60 it fires `HexmoorSegmentsUnconfirmed`, and ends the suppression of `HexmoorDiskRunningOut`.
It costs one series a replica. The finder's script now passes.

**Rejected, not built.** Adding the wait to the lag would report a current backup as old.

**Tests.** `CopiedSegmentArchivingTest.statusNamesTheMissingConfirmationOfACopyOfTheOnlySibling`, and the case `HexmoorSegmentsUnconfirmed` of `AlertRulesTest`.
