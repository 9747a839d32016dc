# `log export` never finished a page on a slow link

Found by a model's independent test of the connectors.

## Symptom

At 50 Mbit/s it downloaded 312 MB of an 8 MB log, and printed nothing.

## Cause

Only a complete frame counted as a sign of life, and a page takes longer than `failoverTimeout`.

## Fix

Any received bytes now count. A probe's reply also waits behind the page, which makes another gateway seem faster, so a query that has been restarted once prevents a move for speed while a frame is arriving.

The first fix prevented every such move. A model's independent test of it found that a client then stayed on a gateway whose own link had dropped to 1 Mbit/s, and that every page timed out.

## Cost

None measured.

## Test

`ClientSessionTest.slowFrameCausesOneMoveAndIsNotSilence`.
