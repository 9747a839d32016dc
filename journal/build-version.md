# The build called itself 1.0.0

Found by a model's comparison of the documents.

## Symptom

`hexmoor --version` and the release archive said 1.0.0, although the nodes cannot link to that release.

## Cause

The version was not raised with the format.

## Fix

The version is 2.0.0. The launcher also deletes the jar of an earlier version, which it would otherwise have copied into the new build.

## Cost

Maven users of the client change the version of their dependency.

## Test

`ReleaseArchiveTest.printsTheVersion`.
