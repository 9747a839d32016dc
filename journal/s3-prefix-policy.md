# Credentials for one prefix could not finish a restore

**Found by** a model's independent test of the archive, with a policy that limits `s3:ListBucket` by `s3:prefix`.

**How it showed.** `cluster/cluster.toml` was not archived, and `restore` failed with status 403.

**Cause.** To tell an absent key from a missing bucket, `getSize` called `HeadBucket`, which needs the permission without a prefix.

**Fix.** It lists at most one key with that key as the prefix. This was tested against MinIO, and not against Amazon S3.

**Cost.** A listing in place of a `HEAD` for each absent key.

**Test.** `S3FailureTest.absentKeyNeedsNoAccessOutsideThePrefix`.
