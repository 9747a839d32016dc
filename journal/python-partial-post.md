# The Python client showed a partial post as a full one

Found by a model following the manual's page on holds.

## Symptom

After a post of 765,432 of a hold of 1,000,000, `read_hold` gave `posted` and only the held legs.

## Cause and fix

`Hold.from_json` dropped `amount`, `resolution_position` and `principal`. `Hold` now has every field of the reply.

The manual's example for `follow_events` had a similar omission: it printed the legs of rejected transfers too. It now checks `status`.

## Test

`test_reads.py::test_partly_posted_hold_has_the_posted_amount`
