# One thread on a machine with two cores

**Problem.** On two-core virtual machines, a relay's node thread and I/O thread each waited for a core about as long as they ran, because the kernel's networking used most of the other core.

Whole runs with and without I/O threads differed less than the hosts' noise, and in both directions (36 and 78 ms with, 44 and 110 ms without). So two runs at 200,000/s turned the I/O thread off on alternate halves of
the same 71 machines. The cells are cores of the node and I/O threads together, as means over a role.

| Role | Running, with and without | Waiting for a core, with and without |
|---|---|---|
| Relay | 0.31, 0.27 | 0.28, 0.12 |
| Gateway | 0.27, 0.26 | 0.25, 0.15 |
| Ledger node | 0.18, 0.16 | 0.11, 0.05 |
| Standby | 0.13, 0.11 | 0.06, 0.03 |
| Sequencer | 0.23, 0.26 | 0.13, 0.14 |

The sequencers' row says nothing, because the leader had no I/O thread in either run. A gateway keeps its thread, for the handshakes and the HTTP of many clients.

A second worker gained nothing in closed loops: 1,262,000/s with one against 1,155,000 and 1,103,000 with two, and on other machines 1,253,000/s with one against 1,213,000 with two and an I/O thread.
Each is one run.

**Limit.** These machines' packets pass through a tunnel. With cheaper networking the second core is free, and `workers=2` may help a node with several busy ledgers. Nodes that share a host keep their threads.
