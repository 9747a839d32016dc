# Marks, cursors and monotonic positions were below their replies

**Found by** two models that tested events and replicas on real processes, without any fault but a restore.

| How it showed | Cause |
|---|---|
| A waiting reader's cursor passed a restore, kept a lost payment and skipped a real one. | The cursor's mark was lowered to the position that the leader had reported, which is up to 100 ms old. |
| A post's or a duplicate's response had a mark below its position, so its loss went unnoticed. | Only new operations of `SUBMIT` raised the mark. |
| A monotonic balance read went back before an event that the client had read. | The client's list of reply kinds with a position lacked events. |

**Fix.** `Reply.position()` has no default, so each kind of reply must define it. `ClientOutput` raises the mark to it, and to each outcome's position,
and the Java client raises its highest position to it. A cursor is checked at its highest position.

**The hard part** is the branch. Relays and replicas are ahead of the leader's reports, and name none.

| Option | Result, by reasoning |
|---|---|
| Use the newest known branch | A gateway that has missed a restart of the sequencers issues marks that are refused although nothing is lost. |
| Ask the leader after each read | A second round trip for most balance reads, and no read without a leader. |
| Carry the branch through relays and replicas | Exact, but a new format on the path of every transfer. |
| A lease on the newest branch | Chosen. The answers to the token checks, every 200 ms, name it. They count for 0.5 s from the check's send, and a new branch's leader waits 0.7 s. |

Without the lease a reply waits for the leader, or fails. If the timing is wrong, the error is a needless `history_lost`, never an accepted loss.

**Cost.** The first operation after a restart of the sequencers waits up to 0.7 s. A gateway that reaches no sequencer while the log grows serves reads for 0.5 s, not 5 s.
No message is added while there is a leader.

**Tests.** `ReplyMarkTest`, and `HistoryLostTest.eventRaisesThePositionOfMonotonicReads`.
