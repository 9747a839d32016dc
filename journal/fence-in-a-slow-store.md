# A fenced cluster kept paying while its store was slow

**Found by** a model testing the restore. A seed had shown it earlier, and [its check was weakened](reviewed-tests.md#a-fence-during-a-poll-that-a-slow-store-has-delayed).

**How it showed.** With 3 s for each request, the source committed for 15 to 35 s after its fence. `restore` exited 0 without a warning, and retries of those payments committed again.

**Cause.** A sequencer reported the fence only at the end of a poll of about ten requests. `restore` slept for two intervals, and checked nothing.

**Fix.**
- `restore` repeats the fence under the fixed key `fence`, which `FenceWatch` reads with one call on a queue of its own.
- The leader [commits the fence](fence-ended-with-its-objects.md). Each sequencer that sees the commit writes `fence-acknowledgement`, with the log's last position.
- `restore` waits for that, and then for the uploads through that position. Missing uploads need consent. Without an acknowledgement it says so, and what to do.

**Rejected, not built.** Reading `manifest-hint`: it holds the whole token table, and a delayed write moves it back. Failing without an acknowledgement: a lost cluster, the usual source, gives none.

**Cost.** One more request of each sequencer every 5 s by default. A take-over of a silent cluster waits 30 s after the fence; before, it waited up to one interval before it. Release 3.0.0 does not acknowledge, so
`restore` waits 90 s for a running one, and warns.

**Tests.** `FencedLogTest.slowStoreDelaysTheStopByTwoCallsAtMost`, `RestoreCommandTest.acknowledgedPositionThatTheArchiveLacksNeedsConsent`, and `RestoreUnderLoadFaultTest`.
The seeds' check no longer waits for a poll before the fence. Half of its fences now go to a store that takes 0.2 to 1.4 s for each call, with the same deadline, and each must be acknowledged.
