# `cluster start` created no directory in another archive

**Found by** a model's reading of the fix for [an unmounted archive](unmounted-archive.md).

**How it showed.** By reading, `cluster start --set archive_url=file:OTHER` left the new archive unavailable, although `status` advises another `archive_url`.

**Cause.** The command created the cluster's directory only if the cluster had had no archive.

**Fix.** If the normalized path changes, it creates the directory, or fails if that [may be a bare mount point](bare-mount-point.md). An unchanged path gets none, because its volume may be unmounted.

**Cost.** None.

**Test.** `ClusterCommandTest.onlyAChangedArchivePathGetsADirectory`.
