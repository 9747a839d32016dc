# Waiting balance reads hide the backlog

A model's independent test of ledger outages found it. With USD paused, 256 MiB heaps and 97% of the account capacity in use,
EUR admitted 10,500 dependent debits if the payers were read, and 5,500 if not. When newer reads evicted those, EUR halted until USD returned.

**Cause.** `BalanceReader` counted a queue and an entry for each waiting read, and `InputRunner` subtracted that from the backlog.
A read of an account that already had a queue added only an entry, so it hid 1,120 bytes.

**Fix.** `QueuePool` counts the queues that hold only clients' reads, and only those are subtracted. By reading, a read's queue could then still
become part of the backlog without admission, in two ways:

| Way | Fix |
|---|---|
| A hash or a scan added its own read, which kept the queue after the client's was cancelled. | Captures treat such an account as one without a queue. Its balance is first written to the table. |
| A waiting credit got an entry behind the read. Gateways charge no queue for a credit. | The replica reduces its heap credit by the reads' queues, at most to 17%. |

**Wrong step.** The first capture counted a queue's id as legs, and never completed. `capturesIncludeACommitBehindAWaitingRead` showed it.

**Cost.** A comparison for each queue entry that is added or removed, and less work in flight while many reads wait. Reads that start after a
report are covered only by the next one.

**Tests.** In `BalanceReaderTest`, the three tests of the estimate failed before the fix, and three more cover the table above. On real processes EUR now admits
5,500 debits with or without the reads, and commits 20 of 20 independent transfers.
