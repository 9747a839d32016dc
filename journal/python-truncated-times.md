# The Python client truncated times

Found by a model testing retries through the Python client.

## Symptom

A transfer with a `datetime` as its `expires_at`, retried with that value's text, got `id_conflict`. One with exactly its approval's expiry was `forbidden`.

## Cause and fix

The client cut a `datetime` to milliseconds, where the API keeps microseconds. It now sends them all.

## Cost

A retry across the client's upgrade can get `id_conflict`, which names the original's status and pays nothing twice.

## Test

`test_submission.py::test_time_has_the_same_content_as_its_text`
