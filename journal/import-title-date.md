# A title with a date was refused as an account row

**Found by** a model's independent test of the import's fixes.

**Symptom.** `Balances,USD,31.12.2026,2` above the header gave "an account row precedes the header".

**Cause.** A row with a ledger code and two numbers may be a damaged account, and the pattern for numbers also matched a dotted date.

**Fix.** Such a date is not a number. Its middle group has under three digits, so it cannot be an amount with separators.

**Cost.** None.

**Test.** `AccountFileTest.dateInATitleIsNotAnAmount`.
