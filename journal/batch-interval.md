# The batch interval follows the commit

**Problem.** The leader appended every 2 ms although a commit took 3 to 5 ms. On [120 small machines](full-size-time.md) it then sent 8,400 packets a second, at 60 to 80 us of CPU each,
and every relay and ledger node followed that rate.

| Option | Verdict |
|---|---|
| A fixed 5 ms | Adds 1.5 ms on loopback, where the whole latency is 6 ms |
| Append when the previous batch has committed | The commit notice could share the next append's packet. Rejected by reasoning: a clock round before the append leaves nothing uncommitted, so the rule would start a second round. |
| The measured round trip | It ignores the fsync and a busy leader. |
| **The smoothed time from an append to its commit, from 2 to 5 ms (chosen)** | One sample at a time, and no message |

It gave 197 to 231 batches a second on contended hosts and 351 on quieter ones, against 480. The leader's packets fell to 5,400 to 7,300 a second.
Its own effect on latency was not isolated: the first run with it also had a new layout, and gave 36 and 78 ms against 37 and 100 ms on other machines.
It is what lets the [relays' rounds](relay-rounds.md) save packets.

**What remains.** The leader is still the busiest machine. In one run 39% of its packets went to gateways, 39% to followers (an append and a commit notice for each batch), and 12% to the relays of its zone.
Three sequencers would need one packet a batch for each of two followers, and commit a hop earlier on them, but do not survive a restart while one is down.
Idle spares are no longer timed for the slow-node warning, which took a sequencer's packets to them from 300 to 190 a second.
