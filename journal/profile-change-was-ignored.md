# New S3 keys in a profile file were ignored

**Found by** a model testing the integrations.

**Symptom.** Nodes kept the old key after `mv` of a prepared credentials file, and after `credentials` appeared beside `config`.

**Cause.** The SDK's default supplier watches only the files that exist at its creation, and reloads only for a later modification time.

**Fix.** Each S3 request reads the two files. The SDK keeps its credentials while their content is equal, so a role is not assumed again. The cost of those reads was not measured. By reading, a profile that appears after an instance's role was used still needs a restart.

**Test.** `S3ConfigurationTest.credentialsFileMayBeReplacedByAnOlderOne` and `laterCredentialsFileOverridesTheConfigFile` fail without the fix.
