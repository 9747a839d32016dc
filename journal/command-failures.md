# Commands that failed wrongly, or hid a failure

Found by a model's independent test of the clients and connectors.

## Symptom

- `log export --follow` exited if it started while no gateway was up.
- `submit` refused valid UTF-8 with U+FFFD as malformed.
- `status` and `accounts import` exited 0 when their output could not be written.

## Cause

The first connection was outside the retry loop. The decoder marked malformed bytes with U+FFFD. `PrintWriter` reports errors only on request.

## Fix

The follower retries its first connection. The decoder marks malformed bytes with an unpaired surrogate. Every command checks its output before it exits 0.

The test of malformed lines had used U+FFFD as its input, and now reads a Latin-1 file.

## Cost

None.

## Test

`ClientCommandsTest.followerWaitsForItsFirstConnection` and `lostOutputFailsTheCommand`; `TransferLinesTest.replacementCharacterAndSurrogatePairAreValidText`.
