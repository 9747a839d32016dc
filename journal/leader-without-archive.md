# A leader without an archive stopped the backup unnoticed

**Found by** a model's independent test of the operator's tools.

**How it showed.** With `archive_url` missing from the leader's file, a restore reached position 3 of 138, and `status` said "no problems".

**Cause.** A restore cannot pass the sequencers' state, and nothing measured that state's age or compared the nodes' settings.

**Fix.** [Followers upload the state](unmounted-archive.md) while the leader does not. A greeting says whether the node has an archive, and one that lacks it reports a problem.
Each sequencer warns, and an alert fires, when the archived state is over a minute behind, whatever the cause. A sequencer without an archive no longer tells its peers that the log has passed
the check against the archive; as a leader it still skips that check.

**Cost.** One byte in a greeting.

**Tests.** `ArchivedConfigurationTest.sequencerWithoutAnArchiveUrlReportsIt` and `sequencersWarnWhileTheArchivedStateIsOverAMinuteOld`.

**Still open,** each with an expected failure and no attempt at a fix:

- Such a leader admits on a rolled-back log (`UndetectedRollbackTest.leaderWithoutAnArchiveUrlDetectsARollback`). Refusing whenever a peer has an archive would halt the log while a rolling restart adds `archive_url`.
