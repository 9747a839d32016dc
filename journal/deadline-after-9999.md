# A payer's distant deadline broke the payee's reads

Found by a model testing holds between two members.

## Symptom

A hold until the year 10001 made the resolver's Python `read_hold` fail for good with `gateway_unavailable`.

## Cause

`JsonOutput.formatExpiry` printed a five-digit year, which is not RFC 3339. `expires_at` had the same defect.

## Fix

A time outside the range of RFC 3339 is printed as the end of that range. The stored value is unchanged.

Refusing such times was rejected. It would leave the stored ones unreadable, and it would answer the retry of a committed transfer with `refused`.

## Cost

Submitting such a printed transfer again gives `id_conflict`, not `duplicate`. Neither pays twice.

## Test

`HttpApiTest.printsMoreDistantExpiryAsTheEndOfTheRfc3339Range` and `test_reads.py::test_hold_with_a_deadline_after_the_year_9999_is_read`
