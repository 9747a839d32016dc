# An import opened 250 for `250,000`

Found by a model's independent test of the clients.

## Symptom

With a last column `notes`, the row `USD,2,250,000,500,` opened a balance of 250 and a limit of 0, and the command exited 0.

## Cause

The only check for shifted fields was a surplus field that is not empty. An ignored last column absorbs the shift.

## Fix

Any shift moves a number past the last numeric column. `ShiftDetector` refuses such a row if the header or any other row has fewer
fields, or if a short number is followed by three digits with a leading zero. The first version matched only `000`, and a second model's test then opened 1 for `1,050`.

A third test opened 250 for `USD,2,250,000,`, whose blank limit took the second group, and for `250,000-`. So the premise was wrong: a shift can stay within the
numeric columns, or move text that is no bare number. A row is now also suspect if a numeric field and the next read as one number, and a padded group is always refused.
That rule first knew only fractions of two digits, and a fourth test opened 2500 for `2500,5`. It also refused files in which only some rows omit `state`. It then took any digits, and compared only with the header.
A fifth test showed that this opened 1 for `USD,2,1,500,` again, beside rows without `state`. Other rows now count unless a word such as `frozen` follows the numbers, and so do ignored columns before them.
Two rows of that test are still accepted. `2500,0,` gives the same amounts in both readings. `USD,1014,500,0,` is an ordinary row with a trailing separator, unless its account is written `1014,500`.

Two simpler rules were considered and dropped. Refusing every row with surplus empty fields refuses ordinary files with trailing
separators, and misses rows that omit their last field. Refusing leading zeros refuses zero-padded exports.

A file in which every row has exactly the header's fields, such as `USD,2,250,500,100` under a last column `branch`, is read as
written. Nothing distinguishes it from a correct file.

## Cost

A file with rows of unequal length and a numeric ignored column is now refused, with the cause. So is a row such as `USD,7,100,0,` or `USD,1007,100,50,` with a separator that its header lacks.

## Test

`AccountFileTest.ignoredColumnHidesNoAmountAndNoRow`. Its seven cases of split amounts fail without the fix, as do those of `emptyLastFieldHidesNoSplitAmount` and `surplusEmptyFieldHidesNoSplitNumber`.
