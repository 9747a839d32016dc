# A relay that restarted without a leader served no read

**Found by** a model's independent test of the core, on real processes.

**Symptom.** With two zones down, reads with `min_position` worked until the last relay restarted, and then timed out.

**Cause.** A new relay asks for the newest batch, which only a sequencer with a live leader sent. The relay stayed at position 0, so the gateway held every read.

**Fix.** After 4.5 s without an answer, when every sequencer has had its turn, the relay accepts the newest committed batch of any of them. Accepting it at once was rejected by reasoning: a relay would then start far behind on a cut-off sequencer, although the others are current.

**Cost.** One byte in the subscription, which earlier releases ignore. Such reads resume up to about 8 s after the restart.

**Test.** `LeaderlessReadTest.restartedRelayServesAReadWithAMinimumPosition`.

## Without any sequencer

A relay takes its position only from a sequencer. If none runs, it stays at 0, and if the only one has restarted too, that one does not know its last batch to be committed.
Such a relay now sends a read whose `min_position` it has not reached at the position that the replicas report. They execute only committed batches, and already answered reads at any position.
The other two tests of `LeaderlessReadTest` failed before that.
