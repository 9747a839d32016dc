# A backup could be two minutes old without a warning

**Found by** a model's comparison of the warnings with the promised age of under a minute.

**How it showed.** Replicas and the alert accepted a lag of 120 s.

**Cause.** A replica only knew the age to within two of its rounds, so a limit of 60 s could have warned of a healthy archive.

**Fix.** A replica samples its position each second, as the sequencers do, and reports the age of the first sample that the archive lacked at its last round. While that is above
one and a half intervals, it takes a round every half interval, and so sees a sibling's takeover in time. The limit is 60 s, and the alert waits one minute in place of five.
The sequencers' sampler had dropped positions after 256 s, and so understated the lag after a long outage. It now adds them to its last sample.

**Cost.** More listings while the archive is behind. An `archive_interval_millis` near a minute now warns under load.

**Tests.** `CapacityWarningsTest.warnsOfABackupThatIsOverAMinuteOld`, `ArchiveLagTest` and `ArchiveOutageTest.statusWarnsForTheLengthOfAnArchiveOutage`.
