# `restore --hosts` omitted `zone_scope`

**Found by** a model testing the restore.

**How it showed.** For a hosts file with three regions, `init` wrote `zone_scope = "region"`, and `restore` did not. Repair then ignores the regions.

**Cause.** Only `InitCommand` derived the setting.

**Fix.** Both commands use `HostsFile.deriveSettings`, and `--set` overrides it. An old `zone_scope=region` stays if the file names no region.

**Test.** `RestoreCommandTest.hostsInRegionsSetTheZoneScope`.
