# Unknown field names exhausted a gateway's heap

Found by a model testing the HTTP API with bad input.

## Symptom

61 refused requests of 1 MB from a `read` token, one at a time, stopped a gateway with 256 MiB.

## Cause

Jackson's factory keeps the field names of earlier documents, twice each, until it has 6,000. A name could have 50,000 characters.

## Fix

A name has at most 64 characters, so the factory keeps about 1 MB. A longer one refuses the whole document. Turning the table off was rejected, because every field of every transfer would then allocate its name.

## Test

`RequestMemoryTest.unknownFieldNamesAreNotRetained`
