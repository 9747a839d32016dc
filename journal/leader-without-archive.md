# A leader without an archive stopped the backup unnoticed

**Found by** a model's independent test of the operator's tools.

**How it showed.** With `archive_url` missing from the leader's file, a restore reached position 3 of 138, and `status` said "no problems".

**Cause.** A restore cannot pass the sequencers' state, and nothing measured that state's age or compared the nodes' settings.

**Fix.** [Followers upload the state](unmounted-archive.md) while the leader does not. A greeting says whether the node has an archive, and one that lacks it reports a problem.
Each sequencer warns, and an alert fires, when the archived state is over a minute behind, whatever the cause. A sequencer without an archive no longer tells its peers that the log has passed
the check against the archive.

**Cost.** One byte in a greeting.

**Tests.** `ArchivedConfigurationTest.sequencerWithoutAnArchiveUrlReportsIt` and `sequencersWarnWhileTheArchivedStateIsOverAMinuteOld`.

Such a leader also [admitted on a rolled-back log](rollback-without-archive-url.md).
