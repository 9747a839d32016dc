# An interrupted restore could not be repeated, and some paths failed

**Found by** a model's reading of the code.

**How it showed.** A directory with `client.toml` but no `cluster.toml` could be neither restored again nor resumed. A source path with `%`, `#` or `?` failed.

**Cause.** The two files are written in turn, and either one refused a new attempt. The absolute URL was built from the decoded path.

**Fix.** `cluster.toml` is written first under a pending name, which permits a new attempt, and renamed last. The path is encoded.

**Cost.** None.

**Tests.** `RestoreCommandTest.restoreThatEndedBeforeItsLastFileCanBeRepeated` and `sourcePathMayHaveReservedCharacters`.
