# A cluster that root had restored made no backup

**Found by** a model's independent test of the operator's tools.

**How it showed.** After `sudo hexmoor restore` to a `file:` archive, nodes of another user committed transfers, but every upload was denied.

**Cause.** Only the cluster's directory got the owner and mode of `PATH`. The entries below it had those of the command.

**Fix.** `restore` gives each directory and file the group, mode and, if it may, the owner of the cluster's directory. Nodes do not, because that could widen their umask.

**Cost.** A few system calls for each copied object.

**Test.** `RestoreCommandTest.restoredObjectsGetTheStoresPermissions`.
