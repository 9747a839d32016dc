# A rehearsal made the real restore ambiguous

**Found by** a model's independent test of restores.

**How it showed.** A rehearsal wrote its archive to the production bucket. The real restore then asked for `--cluster`, with two bare ids.

**Cause.** The new archive defaults to the old store, which suits a real restore, and the rehearsal's instructions did not set another.

**Fix.** `restore` skips a restored cluster that has archived no operation or token change, if its source is in the same store. Otherwise it lists each cluster's position and
origin. It prints where it writes, and the instructions set `archive_url`.

**Rejected, not built.** Requiring `archive_url` would break the released runbook's command.

**Cost.** A rehearsal without `archive_url` still takes space in the production store.

**Tests.** `RestoreCommandTest.unusedRehearsalInTheSameStoreIsSkipped`.

`rehearsalWithoutAnArchiveUrlLeavesTheSourceStoreUnchanged` shows the remaining write, and is expected to fail.

## Why it stays open

A rehearsal and a real restore are the same command. The new cluster needs a store that all of its machines reach, and without `archive_url` the command knows only the source.
A directory of the operator's machine would leave a real restore unable to start, and a refusal would break the released runbook when it is needed.
A test for a live source would not help either: the old cluster of a rehearsal may be stopped. The write changes no object of the old cluster.
