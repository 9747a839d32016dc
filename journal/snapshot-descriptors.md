# A snapshot opened every file at once

**Found by** a model's independent test of storage.

**How it showed.** With 4,358 segments and a limit of 8,192 descriptors, one restarted replica asked for manifests, and both siblings exited.

**Cause.** A snapshot kept its files readable by holding a descriptor for each, and opened them all on the node thread. The receiver had no limit on files that awaited their fsync either.

**Fix.** Final segments, marks and sealed id files are opened for each read, and their sizes are read in the background. Only files that may still be replaced keep a descriptor.
A segment that is deleted meanwhile is read from the archive; a deleted id file fails the copy, and the next one omits it. A receiver has at most 32 open copies for each source.

**Failed attempt.** The first version let a failure of that archive read stop the serving node. The simulator found it within 200 seeds.

**Cost.** One open and a check of the footer for each piece of 256 KiB.

**Tests.** `ReplicaDamageTest.snapshotKeepsFewFilesOpenOnBothSides`, `OnDemandFileTest`.
