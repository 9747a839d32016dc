# `cluster start` created no directory in another archive

**Found by** a model's reading of the fix for [an unmounted archive](unmounted-archive.md).

**How it showed.** By reading, `cluster start --set archive_url=file:OTHER` left the new archive unavailable, although `status` advises another `archive_url`.

**Cause.** The command created the cluster's directory only if the cluster had had no archive.

**Fix.** It creates the directory whenever the normalized path changes. An unchanged path gets none, because its volume may be unmounted.

**Cost.** As for a new cluster, the command cannot tell an empty store from a bare mount point, so the new volume must be mounted first.

**Test.** `ClusterCommandTest.onlyAChangedArchivePathGetsADirectory`.
