# Reporting a rollback of every disk to clients

**Problem.** If every disk returns to a copy from time t, after the archive's last upload, the cluster continues without the later
transfers. Their ids are unused and their funds are back, so money can be paid twice.

**Why the cluster cannot detect it.** In execution A, every machine loses power at t and starts at u. In execution B, the disks are
copied at t, a transfer is acknowledged, and every machine starts at u from its copy. At u, the disks, the archive and the clocks are
the same in both. A must admit operations, because a power loss is within the fault model. So B admits them too.

| Attempt to refute that | Why it fails |
|---|---|
| Compare the clock with the last batch's time | The outage in A is equally long. |
| Write a heartbeat or a lease to the archive | It shortens the window. B fits between two writes, and a cluster may have no archive. |
| Write to the archive before each acknowledgement | The executions then differ, but only because that store is a disk that was not rolled back. Each transfer would wait for it, and stop in its outages. |
| A hardware counter | The same, and a virtual machine's counter can be restored with its disk. |
| Ask an operator after each full restart | It gives up unattended recovery from a power loss, and the operator may not know either. |
| Let one client's evidence stop the cluster | Any token could then stop it. Signed evidence would prevent that, but still comes too late for the clients that connect first. |

The proof stands. Only a client has state that differs, so the safest behaviour is to check that state before the client's next operation.

| What the client presents | Result |
|---|---|
| Its highest position, which reads already allowed | The loss is invisible once the new log has passed that position. |
| A result's position and time | It misses a rollback whose clocks are set back too, and a read has no time. |
| The log's checksum at its position | Exact, but gateways do not have it, and the sequencers delete old batches. |
| Its position and that position's branch | Chosen. The leader's heartbeat carries the branches, so most checks need no round trip. |

**Wrong guesses.**

- Answering a lost mark with `GOODBYE` looked simplest. But the client has sent operations behind the mark, and a closed connection makes
  them `unknown`. The connection therefore stays open, and refuses each call.
- The client could label positions itself, from a list of branches. But a gateway that is cut off from the sequencers serves reads past
  the branches that it knows, and such a label would later be refused wrongly. The gateway issues marks only for positions from a leader.
- The first branch of every log had one fixed id, so the log's id stood in for it. But a log gets that id only with its first archive, which
  would have invalidated every mark. The first branch now has a random id too.
- A gateway without a leader accepted any position on a known branch. It now accepts only positions that it knows to be committed.
- HTTP requests ignored their marks at first, because the decoder keeps only listed headers. `HistoryMarkTest` found that.

**Limits.** A rollback of the processes' memory starts no branch, so it shows only until the log passes the mark. An operation that a
gateway had sent to the old leader is sent to the new one.

`HistoryLostTest` replaces the expected failure `UndetectedRollbackTest.rollbackOfUnarchivedTransfersIsDetected`, which required the impossible.
`LostLogTest.rolledBackLogGetsNoOutcomesOfTheOldOne` submits through a new client, because its earlier one is now refused.
