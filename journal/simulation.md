# The simulator is judged by the bugs planted for it

**Problem.** The first whole-cluster simulation passed 40,000 seeds at once. That could mean correct nodes or a blind
simulator, and the seed count cannot tell which.

**Method.** Plant one bug at a time in a copy of the production code, and count the seeds that fail. Then measure line
coverage of the node packages, and read what was never reached.

| Planted bug | Failing seeds | First check to fail |
|---|---|---|
| Leader and followers acknowledge before fsync | 0 of 500, then 62 of 500 | Durable on a majority |
| The log never calls fsync | 497 of 500 | Durable on a majority |
| A new log segment's directory is not synced | 488 of 500 | Durable on a majority |
| A restarted sequencer, even with an empty disk, votes at once | 5 of 500 | A follower stops on a contradicted commit |
| A credit is applied before its transfer is decided | First at seed 5 | A replica rebuilds; serial equivalence |
| A read includes an undecided credit | 203 of 500 | A read reflects a prefix; totals are conserved |
| A balance read ignores its minimum position | 81 of 500 | Reads never go backwards |
| A leader answers reads without confirming its term | 0 of 500, then 6 of 1,000 | Reads never go backwards |
| The id index is forgotten at a restart, so a retry applies twice | 151 of 500 | A replica rebuilds; serial equivalence |
| A resent chunk is sequenced again | 15 of 500 | Sequenced at most once |
| A checkpoint commits before the history is synced | 130 of 500 | A replica rebuilds |
| A chain link omits its correction | First at seed 26 | A replica rebuilds; serial equivalence |
| Bounds wrap at 64 bits | First at seed 21 | Serial equivalence |
| The log is truncated on one replica's report | 0 of 500, then 3 of 25 `TWO_REPLICAS_LOST` seeds | A healed cluster finishes every operation |
| Batch time is the leader's own clock | 23 of 300 | One wrong clock does not move batch time |
| A follower commits without the leader's fsync | 20 of 300 | Durable on a majority; reads never go backwards |
| A leader answers reads without waiting for what a follower has committed | 0 of 300 | Only `SequencerCommitTest` catches it |
| A gateway ignores a connection's fences | 28 of 2,000 | Connection order, through the Java client |
| A leader commits an entry of an earlier term by counting copies | 0 of 500 | Only `SequencerFailoverTest` catches it |

## What the survivors changed

- **Acknowledgement before fsync.** The guess was that a power loss right after an acknowledgement would expose it. It
  does not: after a power loss everywhere the longest of three logs wins, so all three fsyncs must be slower than the
  whole path to the client. The simulator now recovers a copy of each sequencer's synced data after an acknowledgement.
- **The deposed leader.** A gateway learns the new term from the other sequencers, so isolating the leader alone is
  harmless. The partition must hold a gateway too, and clients must read in the fraction of a second before the leader
  steps down. That is now a fault of its own, followed by dense probes.
- **Early truncation.** It needs two replicas down for seconds and then the loss of the survivor's disk. No unit test
  caught it either. The scenario with two lost replicas now does that.

## What it found in the product

| Finding | How |
|---|---|
| Congestion collapse: timed-out operations stayed queued but no longer counted as in flight, so the gateway never shed load, and every retry timed out | Three of about 20,000 seeds, once bursts of 5,000 operations met a slow sequencer or lagging replicas. The tempting reading was that the drawn settings were unfairly tight. |
| After all three sequencers lost their disks, clients got `committed` for transfers that never ran: the gateway fetched the old log's outcomes at the new log's positions | Coverage showed that no seed reached the refusal of a contradicting log. `LostLogTest` was written for that branch. |
| A gateway stayed without any relay for good: its predecessor's delayed subscription replaced its own, and the replaced link stayed open | Seed 20556 at commit 1a637c3 |
| A replica that had caught up kept reporting that it could not, after a late reply from a sequencer | Seeds 8617 and 22239 at that commit |
| One bit flip halted the log: the new leader could not read a segment that its followers needed, and they would not supply their copy because they did not know it was committed. Stopping such a leader after 5 s fixed that seed, but not damage in the middle of a segment: a follower's shorter copy kept resetting the timer. The leader now skips an unreadable entry, and the follower's consistency check decides. | Seed 302 at commit 42faf6f, and then a scripted case in `SequencerStorageTest` |

Four more of the 30,000 seeds at commit 1a637c3 missed a progress deadline, and remain open. Seeds 13695, 21455 and 21523
draw a relay window of 32 positions and pass with 4,096: operations outside the window are finished by direct repair,
which is slow for a long chain. Seed 27660 offers thousands of operations to a sequencer with 208-byte batches; the
gateway sheds load, but the backlog is not finished after 60 s.

The checker's own first failure was its mistake: an account opening may repeat another principal's.

Over at most 2,500 seeds, line coverage was 99% in `graph` and `raft`, 98% in `relay`, 97% in `query`, 96% in
`sequencer`, 95% in `storage`, 93% in `ledger` and 90% in `gateway`. The largest gaps are limits of many megabytes, the
splitting of account tables, and at that time token scopes and revocation.

## 114,000 seeds

With the node code of `e3107bc`, 114,000 seeds gave no wrong answer and no lost result. Six missed a progress deadline:
122823, 126228, 652305, 657677, 902961 and 957032. All six had one cause, and it was not the small batch limit that we
had suspected.

A segment starts with a snapshot, which lists up to 512 unconfirmed chunks for each gateway. Under a backlog the snapshot
outgrew the segment size, so every batch started a new segment with a new snapshot. Seed 126228 wrote about 4 KB of log
for each operation, against 80 bytes afterwards. The slower log kept the backlog, and the backlog kept the snapshot large. The refusals
were admission control doing its job. A segment is now at least eight times as long as its snapshot. With only that
change, all six seeds pass at that commit. The scripted case wrote 15.7 MB for 460 KB of chunks without it.

Seed 2002597 at `2ade69d` executed 40 operations a second. Its relay window of 64 positions looked guilty, as in the
earlier seeds, but it also failed with `--set relay_window_positions=4096`, and passed only with a higher
`max_undecided_operations`. A replica at that limit stopped reading its inbox, which also held the results that would
have lifted the limit, so every step waited 300 ms for direct repair. Those results now also run ahead of their turn.

Of 50,000 seeds at `afcf416`, one failed the check of batch time ([batch-time.md](batch-time.md)), and three missed the
5 s deadline of a healthy cluster. Those three draw a relay window of 32 positions. The table has the first diagnosis.

| Seeds | Cause | Passes with |
|---|---|---|
| 4004142, 4040651 | The relay delivers only the last 32 outcomes of a burst. The gateway fetches the rest after about 480 ms, but the client's timeout comes first, so each retry finishes 32 more. The first fetch should precede the earliest deadline. | `gateway_outcome_fetch_millis=100` |
| 4013312 | Under `locks`, a chain of 2,100 transfers outside the window advances only by direct repair. | `relay_window_positions=4096` |

Of 40,000 seeds at `acf2356`, seed 5008617 missed the same deadline. It draws `locks` and a client
timeout of 475 ms, and its retries left 18,000 operations waiting on each replica. Neither setting above cures it. A
ledger's lag counts executed positions and not decided ones, so the first guess was that nothing sheds those retries.

## The four missed deadlines

For 4004142 and 4040651 the diagnosis held. The first fetch is now due after at most half of the chunk's remaining
timeout. The allowance for a ledger's lag still applies, so an overloaded ledger gets no more fetches than before.

The other two had one cause, and both guesses were wrong. A relay does decide a chain outside its window, once a repair
has made the replicas publish their reads again. But its sweep dropped those reads every second, and the chain then stood
still for two repair rounds, which are 360 ms apart with 18,000 waiting operations. The sweep now skips while operations
outside the window are being decided, up to 65,536 undecided ones. Every row but the first includes the earlier fetch.

| Option | 4013312 at `afcf416` | 5008617 at `acf2356` |
|---|---|---|
| No change | 503 calls unfinished | 2,833 unfinished |
| After progress, a replica asks the participants about its 16 oldest operations at once | Passes | Passes, by chance |
| The same with 0.1 to 0.5 ms between those requests, for 16 or 64 operations | Passes (0.5 ms, 16) | 252 to 1,790 unfinished |
| Also reply with reads before the history lookup, and keep asking for 1 s | Not run | 506 to 843 unfinished |
| Those requests and the skipped sweep | Not run | 86 to 221 unfinished |
| **Only the skipped sweep** | Passes | Passes |

Seed 5008617 has almost no margin. Under `locks` each link of its chain costs a round trip to the relay, and with a window
of 262,144 positions and no fix it still left 180 calls unfinished. A similar seed can therefore miss the deadline without
a defect. Shedding by decided position was not tried: it would not shorten a chain that is already sequenced, and a
stalled ledger would make its counterparts shed. Retries of a waiting operation thus still grow the backlog, up to
`max_undecided_operations`.

That margin showed at `38b954e`, where the seed failed: the new clock of `CatchUp` read the previous turn's time when a reply
arrived, and so shortened an idle wait. With the arrival's time, the seed's trace hash equals that at `654c69f` again.

## 255,000 seeds with leaf relays and a busy leader

A third of these seeds draw leaf relays, a busy leader or both. None gave a wrong answer, a lost result or a wrong order.

| Commit | Seeds | Failures |
|---|---|---|
| `703f149` | 40,000 from 6200000 | 6210998 |
| `654c69f` | 30,000 from 6400000 | None |
| `654c69f` | 100,000 from 7000000 | 7020694, 7080477 |
| `38b954e` | 35,000 from 7100000 | None |
| `a191a23` | 50,000 from 7200000 | None |

All three missed the 5 s deadline of a healthy cluster. Each draws `locks` and a long chain, passes with
`scheduling=deferred`, and leaves more calls unfinished without the two fixes above. The time for each link of the chain
is the likely limit. A large window helps the first two, so a chain outside the window is still slower than one inside.

| Seed | Unfinished calls | Draws | With one setting changed |
|---|---|---|---|
| 6210998 | 517 | Leaves, which flush every 8.4 ms here | Passes with `relay_direct_nodes=6`; 70 unfinished with a window of 262,144 |
| 7020694 | 1,144 | 827 µs between a relay's messages, a window of 512 | Passes with `relay_message_interval_micros=10`; 36 unfinished with the large window |
| 7080477 | 1,903 | Leaves, and `relay_evaluation=off` | 588 unfinished with `relay_direct_nodes=6`; 1,832 with the large window |

## Chains under locks: three defects and one wrong deadline

`LockModel` replays a run's transfers in the published order on an ideal cluster, where only the exchange of reads takes
time: the drawn mean latency for each hop. Counting only committed transfers gives a lower bound. Rejected ones hold locks
too, but the model knows only their reported failure and not an earlier one, so with them it is an estimate. Times are
simulated seconds from the start of the traffic, at `0aee186`.

| Seed | Round trip | Links: committed, all | Lower bound | Estimate | Deadline | Finished | Per link |
|---|---|---|---|---|---|---|---|
| 4013312 | 7.5 ms | 344, 449 | 2.61 | 3.40 | 5.80 | 5.13 | 11.4 ms |
| 5008617 | 3.1 ms | 941, 1,134 | 2.97 | 3.56 | 5.46 | 5.41 | 4.8 ms |
| 6210998 | up to 12.3 ms (leaves) | 359, 773 | 4.10 | 8.78 | 8.36 | 9.99 | 12.9 ms |
| 7020694 | 6.6 ms | 552, 605 | 4.23 | 4.59 | 6.22 | 9.47 | 15.7 ms |
| 7080477 | up to 18.3 ms (leaves) | 428, 607 | **7.07** | 10.19 | **5.40** | 11.19 | 18.4 ms |

So 7080477 cannot meet its deadline at its mean latency, 6210998 is on the edge, and 7020694 wasted half of its time. We
also ran 8,000 seeds with `--scenario NO_FAULTS --set scheduling=locks`, and 689 with 3,500 operations forced into
300 ms, and read those furthest above the model.

| Defect | Fix | Gain by itself |
|---|---|---|
| A relay drops the short form of a read outside its window. Replicas republished only after a *second* repair round, so a zone whose siblings answered the first never did, and stalled 150 ms at each such transfer. | A replica also republishes after the first round if the operation has left the relay's window. That happens at most once for each operation. | 7020694: 9.47 to 5.30 s |
| A leaf waited 16 message intervals between flushes even if it served two nodes. | It waits at most as long as the root's tick for those nodes. From eight nodes a tick, nothing changes. | Forced seed 9002661: 13.3 to 5.3 s. 6210998: 9.03 to 8.69 s, within the noise |
| Every replica asked sequencer 0 for the log first, and a sequencer serves one slice at a time. 72 replicas with 2.9 KB inboxes queued there, under `deferred` too. | A replica starts with its own zone's sequencer. | Forced seed 9100097: 13.7 to 1.8 s |

**Wrong guess.** We expected the relay's tick to be the waste. With no tick at all, 5008617 took 5.62 s instead of 5.40
and 7020694 took 5.48 instead of 5.30; other runs of either differ by as much. What separates 5008617 from its estimate
is largely that a round waits for its slowest message. With a constant latency and a large window it took 4.71 s against an
estimate of 3.61, and with the random latency 5.60 against 3.78. The tick is unchanged. Retries still grow the backlog,
but they take no locks and do not lengthen a chain.

**The new check** changes nothing for `deferred` and `bounds`. Under `locks` the deadline is the later of the old one and
1.5 s after the model's end, where a round costs 1.25 round trips plus half a tick, and at least one tick. It is therefore
looser for long chains, most of all through leaves. It is stricter in one way: the oldest undecided operation may not
wait 1.5 s, where the longest wait in the runs above was 0.85 s. A factor of 1.125 for the hops through a leaf failed two
of the 689 heavy runs by 3%. A whole tick for each round would have allowed 9002661 17 s, and hidden the leaf's defect.

Each planted bug ran on the seeds above and on 4004142 and 4040651. The old check fails 6210998 and 7080477 without any
bug, so only the new check's column counts them.

| Planted bug | The old check fails | The new check fails |
|---|---|---|
| The sweep drops a chain that is being decided (reverts `27e5efa`) | 4013312, 5008617, 7020694 | The same, 6210998 and 7080477 |
| The first fetch ignores the client's timeout (reverts that fix) | 4004142 | The same |
| No republication after the first round (reverts the fix above) | 5008617 | The same |
| No republication at all | 4013312, 7020694 | The same |
| A leaf always waits 16 intervals (reverts the fix above) | None of these; forced 9002661, with or without the bug | Forced 9002661, only with the bug |
| A relay forwards no outcome for every hundredth position | 5008617 | The same |
| The shortest tick is 10 ms | 4013312, 5008617, 7020694 | The same |
| Repair starts after 2 s | 4013312, 5008617 | The same, also by the stall rule |

5008617 did not finish within our 40 s of real time without any republication. The scripted tests fail for the sweep, the
first-round republication, the leaf's interval, and the early results of seed 2002597.

**Margin.** With six other sources of delays for each seed, the least margins were 0.75 s (4013312), 1.01 s (5008617),
1.96 s (7020694), 3.6 s (7080477) and 4.8 s (6210998). The old deadline would have failed 5008617 in two of those six runs.

After the constants were fixed, 512 new heavy runs passed, of which the old deadline fails 14. The least margin was 0.1 s,
so a rare seed may still miss the deadline without a defect. Of the ordinary seeds, 24,000 from 7300000 at `d8bda4d` and
24,000 from 7400000 at `48c058a` all passed.

### Independent review of that check

The fixed deadline was wrong under `locks`. At `e76a917` the committed transfers of 7080477 alone need 5.77 s against a
deadline of 5.40 s. That is less than the 7.07 s above, because the published order and the outcomes change with the
code. 6210998 proves nothing: its bound is 4.27 s, and it ends at 8.37 s against 8.36 s. The deadline of the other rules is
unchanged. But the replacement was looser than chains require, in five ways.

| Looseness | Now |
|---|---|
| Every call got the deadline of the run's last link. | A call's deadline follows from the calls up to its own position. |
| The extension also applied after the ledgers had decided everything. | Past the fixed deadline, 1.5 s without an undecided operation fails the run. The longest seen was 0.81 s. |
| The tick assumed that one leaf serves all of a zone's indirect nodes. | They are divided among the leaves. The model of forced seed 8800213 fell from 9.35 to 5.62 s; the run takes 4.51 s. |
| The model took the relay's message interval from the production code. | It reads the setting itself. |
| A call that was sequenced before earlier calls postponed all of them in the model. | A call starts no later than its successors. No test isolates this rule. |

| Planted bug, on the five seeds above | The first version fails | The second also fails |
|---|---|---|
| Gateways withhold the outcomes of positions 400 to 419 for 8.5 s | 4013312, 7020694 | 6210998, 7080477. The bug does not change 5008617. |
| Gateways withhold every outcome from 4 to 11.5 s after position 400 | 4013312, 5008617, 7020694 | 6210998, 7080477 |
| The relay's message interval is four times its setting | None. The model of 6210998 grows from 12.0 to 15.2 s. | None. That model is 11.7 s. |

**What remains.** The model still takes the order and the outcomes from the run, but no time that the cluster produced. It
overestimates rejected transfers, so the margin of 6210998 is still 3.0 s. The other four seeds have 0.8 to 1.8 s.

**Misses without a planted bug.** All 3,000 seeds from 8910000 with `--scenario NO_FAULTS --set scheduling=locks` passed.
With 3,500 operations forced into 300 ms, three of about 1,000 seeds from 8800000 and 8900000 failed. Each draws a message
interval above 1.2 ms, and each fails the fixed deadline too. We left the constants alone.

| Forced seed | Late by | First version | Observation |
|---|---|---|---|
| 8800154 | 1.18 s | Fails | A leaf's flush interval adds to the root's tick. Without that wait, the run takes 10.3 s instead of 13.9 s. |
| 8900444 | 0.23 s | Passes | Its window is 64 positions. It passes with 65,536. |
| 8900118 | 0.01 s | Passes | The tick dominates, and the run takes 26% longer than the model. |

## A paused leaf

A node left a paused leaf after the link timeout, tried the same leaf again because it had worked before, and so moved only
after two timeouts. It now takes the next leaf after 1.2 s of silence, twice the time after which it already leaves that
relay's feed. A route on which the root has not yet answered keeps the whole link timeout, so a slow or paused root moves
each node once, and a node does not count its own pause. `LeafRelayTest` fails without each of these three rules.
A heartbeat from the leaf would tell a paused root from a paused leaf, but needs a new message to save one reconnect.

## 100,000 seeds with chunk replication

At `6460ed3`, the 100,000 seeds from 10000000 had no failure.

## 81,000 seeds with the archive, snapshots and the admission window

No seed gave a wrong answer. The last two rows have every fix below.

| Commit | Seeds | Failures |
|---|---|---|
| `6d6be6f` | 9,000 from 10000000 | 10003057, 10003737, 10003922, 10004316 |
| `6c913ef` with the first two fixes | 4,000 from 10010000 | 10011192, 10012031 |
| `02c88e6` | 12,000 from 10020000 | 10027133 |
| `3671d9b` | 8,000 from 10040000 | 10045103 |
| `6878998`, before its last rebase | 4,000 from 10050000, 8,000 from 10060000 | None |
| **`334e0ba`** | **20,000 from 10200000** | **None** |
| `334e0ba` | 20,000 from 10220000 | 10220958, 10238265 |

The range from 10200000 sequenced 12.0 million operations in 39 simulated hours. Its trace hash is `d3226d22042c5e1e`.

| Seeds | Cause | Fix |
|---|---|---|
| 10003057, 10003737 | A rebuild closed a history, which aborted a write between two updates of the segment writer. The next queued write stopped the node. | `45d3934`: no task starts after a close. |
| 10004316 | To keep archive reads from delaying other outcomes, replicas no longer resolved a repeat whose original was only archived. A gateway that had missed the relay's outcome then had no source for it. | `02c88e6`: a second reply resolves those repeats. |
| 10003922, 10011192, 10027133 | A frame above half of `gateway_max_unplaced_bytes` could not wait. Each retry filled the initial window once, so an idle cluster admitted about 20 operations a second. | `3329d7c`: the only queued frame may always wait. |
| 10045103 | The client's stall timeout fell between a resend and its refusal, so it reported `timeout` instead of `ledger_unavailable`. | `334e0ba`: it waits up to 250 ms for that refusal. |
| 10012031 | The archive lost two confirmed segments for good, and snapshots that omit them then replaced all three disks. No copy was left. | None in the product, whose guarantees exclude that loss. Since `6b534fe` the simulator restores such a segment. |

Two seeds missed a progress deadline; [the second is fixed](admission-control.md#steps). Both runs kept advancing. A changed setting also shifts the
random draws, so the last column supports each diagnosis without proving it.

| Seed | Cause | Passes with |
|---|---|---|
| 10220958 | With one replica lost, a second one falls behind and copies a snapshot of 436 KB through a window of 224 bytes, at 10 KB/s. It takes no input meanwhile, so gateways refuse its ledger for more than 15 s. | `history_fetch_bytes=1279`; the default is 8 MiB |
| 10238265 | A grace period of 10 ms is too short for an initial window of two operations to grow, and the window decays between the client's retries. The idle cluster leaves 444 calls unfinished after 60 s. | `gateway_overload_grace_millis=100`; the default is 1,000. Also with a 16 times slower decay of an idle window's means, which was tried on this seed only. |

**Small limits.** The seeds drew small messages and heaps, but a gateway sizes its limits for at least 64 MiB. Since
`6878998` they are drawn directly, and 72 slow clients were closed in the range from 10200000. A first attempt with
`gateway_max_queries=8` failed every seed, because the audit's account page alone needs 21 permits. Relays still size their
byte budgets for at least 16 MiB, and a node's graphs get at least 8 MiB, so small heaps do not lower those.

## Options not taken

| Option | Why not |
|---|---|
| Drop, duplicate and reorder single messages | Links are TCP. Code that tolerated a gap in a stream would be dead code. |
| Only a list of failing seeds as regression tests | Any change to a node shifts the random draws, so the seed soon tests something else. Each cause also has a scripted test. |
| Wall-clock intervals and a linearizability search in the checker | Every answer carries a position, so the highest position seen before a call gives the real-time order without a clock or a search. |
