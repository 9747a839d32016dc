# `restore` skipped a cluster whose payments were only proposed

**Found by** a model testing the operator's tools.

**How it showed.** A restored cluster's sequencers lost the store before its first payment, and its replicas uploaded 500. The next `restore` skipped it as unused, and restored its source.

**Cause.** `isUnusedCopy` read only the newest manifest.

**Fix.** Any object of a later position makes a cluster used, so `restore` asks for `--cluster`.

**Rejected, not built.** Always choosing the end of the chain of fences: a repeated `restore` without `--take-over` would then replace the first one's cluster, where it now fails.

**Test.** `RestoreCommandTest.restoreWithOnlyProposedOperationsIsNotSkipped`.
