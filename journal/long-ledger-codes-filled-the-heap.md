# One request with long ledger codes stopped a gateway

Found by a model testing the limits on request memory with a heap of 128 MiB and 10,000 tokens.

**Symptom.** A body of 32 MB to `/v1/accounts`, `/v1/balances` or `/v1/transfers` ended the gateway with `OutOfMemoryError`.

**Cause.** A ledger code could have 2^20 characters, and one character outside Latin-1 doubles a `String`. Body and strings took 96 MB, where
40 were reserved. Only transfers count their parsed size, and only after each whole transfer.

**Fix.** `JsonInput` refuses a ledger code of over 64 characters, and any other text of over 16,384, before it creates the `String`.
Both exceed every valid value.

**Cost.** Such a value gets `invalid_transfer` or `invalid_request` from the parser, in place of a later refusal.

**Tests.** `RequestMemoryTest.longLedgerCodesAreNotRetained` and `longStringsAreRefusedWhileParsing`.
