# A payer's distant deadline broke the payee's reads

Found by a model testing holds between two members.

## Symptom

A hold until the year 10001 made the resolver's Python `read_hold` fail for good with `gateway_unavailable`.

## Cause

Such a time is printed in the expanded form of ISO 8601, `+10001-01-01T00:00:00Z`. A `datetime` cannot hold it, and the client took the `ValueError` for a gateway's failure.

## Fix

The client reads such a deadline as `datetime.max`.

| Option | Assessment |
|---|---|
| Refuse such times | The stored ones would stay unreadable, and the retry of a committed transfer would be `refused`. |
| Print the end of RFC 3339's range | Built and withdrawn. The log over HTTP then differed from what was submitted, and the audit, whose workload has such expiries, failed. |
| **Parse it in the client** | Chosen. The released Python client keeps the defect. |

## Test

`test_reads.py::test_hold_with_a_deadline_after_the_year_9999_is_read`
