# The archive had the leader's stale addresses and private settings

**Found by** a model's independent test of the operator's tools.

**How it showed.** After `replace` and an `add-node` at the old address, `restore` failed with "address is used twice", even with `--hosts`. A restored
cluster also got the settings that `node --set` had given the leader.

**Cause.** The leader archived its running configuration, and `restore` validated that instead of the cluster that it creates.

**Fix.** The sequencers archive the addresses and settings of their current `cluster.toml`. Settings that cannot change keep their running values, since the file may
have a mistaken edit. `restore` validates only its result, so `--hosts` also repairs earlier archives.

**Cost.** One `stat` for each upload.

**Tests.** `ArchivedConfigurationTest.archiveHasTheFilesAddressesAndSettingsExceptFixedOnes`, and `RestoreCommandTest`, whose archive has invalid addresses.
