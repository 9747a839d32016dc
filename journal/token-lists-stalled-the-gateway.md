# One member's token lists stalled a gateway

Found by a model testing the isolation of members. Release 3.0.0 has it too.

**Symptom.** A `member_admin` listed 60 tokens of 1,024 ranges on 64 connections. Another principal's transfer took 8 s, on a busy machine.

**Cause.** The gateway's one thread built all the waiting pages in a row, and each counted as one query whatever its size.

**Fix.** `TokenListPacer` runs a principal's lists one at a time, and delays the next by 2 us for each range that the last has examined.
It counts ranges and not elapsed time, so that the simulator runs the same code. A page of fewer than 500 ranges causes no delay.

**Cost.** A principal lists at most 500,000 ranges a second on each gateway. Other members still wait for one page at a time.

**Test.** `MemberAdminTest.largeListsOfOnePrincipalAreSpreadOverTime`.

**Result.** In the same run the slowest transfer takes 0.2 s, and 32 of the 150 lists end as `timeout`.
