# `submit` let later lines overtake one that had timed out

Found by a model's independent test of the clients.

## Symptom

After a ledger outage longer than the timeout, 8,002 of 18,000 funded payments were rejected permanently, with no warning.

## Cause

Each line has its own deadline. The first lines expired, and the command went on to send the later ones.

## Fix

`UnfinishedLines` records each line that ends as unknown or with a retryable refusal, and refuses later lines on its ledgers. Checking
only as a line is read would not do: up to 8,000 later lines already wait in the client, with slightly later deadlines. The client
therefore runs the check before every attempt. A repeat of an unfinished line takes its turn, so a program with an open pipe can go on.

Stopping the whole command would also stop healthy ledgers. Making the library refuse every pending call behind an expired one would
let one caller's short timeout fail other threads' calls. A Java caller gets the same order by passing its own check.

## Cost

After a timeout, the rest of the file on those ledgers needs a second run.

## Test

`UnfinishedLinesTest`, `HexmoorClientTest.attemptCheckPreventsAResend` and `LineOrderTest.namesALineThatWasOvertakenAndNeverSequenced`.
