# A damaged id partition failed `restore`, although the history was intact

**Found by** a model's independent test of the operator's tools.

**How it showed.** With one flipped bit in an archived partition, `restore` wrote the cluster and then exited 1 in the copy. After `--resume --accept-data-loss`, 112 and 126 of 1,000
retries were refused for good, in two runs.

**Cause.** The choice of the snapshot only lists partitions. Their content is first read by the copy, which could not derive one.

**Fix.** The copy builds a missing or damaged partition from the records of its positions, with the layout in its summary. It stores the result only if that has the hash in the
partition's name, so it is the original file. The finder's script now passes.

**Rejected, not built.** Reading every partition before choosing the snapshot would delay each restore by 9 bytes of reads for every id, and miss damage that occurs before a deferred copy.

**Cost and limits.** Only a lost partition costs anything: one read of its records and, by the arrays' sizes, about 150 MB of heap at the default partition size. With `--defer-copy`, its retries are refused until `--resume`.
The command still fails with the key, or continues with consent, if the partition's records are lost too, if a summary is lost after the snapshot was chosen, or if the partition omits a
claim whose cold check was still stalled at its sealing.

**Tests.** `RestoreCommandTest.lostIdPartitionsAreRebuiltFromTheHistory` and `Version2RestoreTest.partitionsOfBothFormatVersionsAreRebuiltFromTheHistory`.
`damagedObjectKeepsTheOldArchiveUntilItIsRecovered` and `idFileThatIsLostBeforeTheCopyNeedsConsent` had required the failure with an intact history. They keep their assertions, and now also damage the partition's segment.
