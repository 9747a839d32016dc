# A second restore brought back what `--position` had dropped

**Found by** a model testing the operator's tools.

**How it showed.** A cluster that was restored with `--position` in its source's store was lost before its first operation. The next `restore` skipped it as unused, and restored the source's latest position.

**Cause.** `isUnusedCopy` compared the copy only with its own origin.

**Fix.** A copy that has replaced its source is skipped only if the source still gives the same position. Otherwise `restore` lists both, and asks for `--cluster`. That needs no new field, so it holds for existing archives.

**Test.** `RestoreCommandTest.unusedRestoreOfAnEarlierPositionIsNotSkipped`.
