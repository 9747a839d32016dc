# Tokens with many ranges exhausted the sequencers' heap

Found by a model testing the documented limits on small heaps.

## Symptom

With 128 MiB, two sequencers exited at about 1,060 tokens of 1,024 ranges, below the limit of 1,330, and again at each start. A `member_admin` could do that alone.

## Cause

The limit counts a range's encoding, from 4 bytes. Its object took 48, and a leader has two tables. The table's recent commands also kept 1,024 scopes after their revocation, uncounted.

## Fix

| Option | Assessment |
|---|---|
| Count 48 bytes for each range | A cluster that is already full would still not start. |
| Pack the ranges into a `long[]` | 24 bytes each, which is still 12 times the count on a leader |
| **Keep the encoding, and decode it at each check** | The heap equals the count. No format or limit changes, so a full cluster starts. Chosen. |

The recent commands keep at most 256 KiB of scopes. A gateway that is further behind gets the whole table, as before.

The measurement showed a second low estimate. A full table of tokens with one range or none took 39 to 41 MB of a 128 MiB heap, seven times its count, where the limit assumed five. A token now counts 171 bytes in place of 111.

## Cost

The largest table holds about 70,000 tokens in place of 105,000. A fuller one still loads, and refuses creations.
A scoped token's check decodes four varints for each range that it passes. An unscoped one decodes nothing.

## Test

`TokenHeapTest` measures the heap of a full table, for five shapes of scope.
