# `log export` never finished a page on a slow link

Found by a model's independent test of the connectors.

## Symptom

At 50 Mbit/s it downloaded 312 MB of an 8 MB log, and printed nothing.

## Cause

Only a complete frame counted as a sign of life, and a page takes longer than `failoverTimeout`.

## Fix

Any received bytes now count. A probe's reply also waits behind the page, which makes another gateway seem faster, so the client does not move for speed while a frame is arriving.

A very slow uplink was not tested: a gateway sends nothing while it reads a large frame.

## Cost

None measured.

## Test

`ClientSessionTest.gatewayThatSendsPartOfAFrameIsNotSilent`.
