# The national-scale runs

One 32-core machine cannot answer these questions, because its nodes share cores, one page cache and one loopback interface.

| Question | Why one machine cannot answer it | Smallest cluster |
|---|---|---|
| Does every acknowledged operation, and every open hold, survive a power loss of all machines? | A killed process keeps its page cache, so no local test checks an fsync. | Three four-core machines, and one for the audit |
| Does `domestic` hold 1,000,000/s on 200 million accounts in three regions 10 ms apart, and through the loss of one? | Five copies of the large ledger need over 120 GB of heap, and the rate needs about 100 cores. | Fifteen eight-core machines, three generators and an object store |
| What is the capacity of twelve eight-core machines, against release 2.0.0? | Locally all cores bind before any one thread does. | Twelve of those machines, and two generators |
| What is the ratio to TigerBeetle on three machines? | Its replicas need a disk each. | Three of those machines, and one generator |

Runs on 256 cores and on 1,000 machines follow only if the second and third questions meet their targets.
