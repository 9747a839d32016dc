# An import dropped the rows after an unclosed quote

Found by a model's independent test of the clients.

## Symptom

Of 1,000 rows, 4 were opened, and the command exited 0. Two ditto marks dropped the rows between them.

## Cause

The CSV library accepts an unclosed quote by default, and the rest of the file became one ignored field.

## Fix

The library now refuses an unclosed quote. That alone is not enough: two stray quotes are valid CSV, and in a middle column they
give one account the next row's balance. A field of several lines that holds three numbers, or two and a ledger code, is therefore an error too.

## Cost

A note of several lines with three separate numbers is refused.

## Test

`AccountFileTest.ignoredColumnHidesNoAmountAndNoRow` and `strayQuotesDoNotGiveAnAccountTheNextRowsBalance`. Both fail without the fix.
