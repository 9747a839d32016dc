# Waiting balance reads hide the backlog

A model's independent test of ledger outages found it. With USD paused, 256 MiB heaps and 97% of the account capacity in use,
EUR admitted 10,500 dependent debits if the payers were read, and 5,500 if not. When newer reads evicted those, EUR halted until USD returned.

`BalanceReader.estimateWaitingBytes` counts a queue and an entry for each waiting read, and `InputRunner` subtracts that from the backlog.
A read of an account that already has a queue adds only an entry, so it hides 1,120 bytes. Three expected failures in `BalanceReaderTest` show it.

## Why it stays open

No fix has been tested, and none has failed. The proposal is to count in `QueuePool` the queues that hold only reads,
and to subtract `QUEUE_BYTES` only for those.
