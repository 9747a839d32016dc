# A local cluster of 1.0.0 admitted nothing after its upgrade

**Found.** By a model that reran the test of the migration's disk space. The bug was in no release.

**Cause.** `cluster start` gives a cluster without `archive_url` the default archive, but did not create the cluster's directory
in it. The sequencers took that for an unmounted volume, and waited.

**Fix.** The command creates the directory when it first adds `archive_url`. There is no cost.

**Test.** `ClusterCommandTest.clusterWithoutAnArchiveGetsItsDirectoryInTheDefaultOne`.
