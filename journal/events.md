# Events

**Problem.** A payee could learn of a credit only by polling its statement, and never who paid. 100 members that polled saw a credit after seconds, and some polls timed out.
The goal is 15,000 members at 200,000 transfers/s, with a p99 of 100 ms from the payer's result to the payee's event.

## Decisions

Only the chosen options were built. The others were rejected by the reasoning or the estimate given.

| Question | Options | Choice |
|---|---|---|
| How a gateway gets agreed operations | A push stream from each replica, with its own votes, failover and flow control; or a repeated query | The query. It reuses the comparison of log pages, in which a longer answer confirms its prefix, and their hedging. It costs up to 20 ms of delay, and 100 queries a second for each ledger and gateway. |
| Where the query ends | At the committed position that the gateway knows; or wherever each replica has decided | The second, so that the delay does not depend on when positions are reported. A replica that has decided nothing new stays silent: an empty answer would be a prefix of every other, so one stalled replica would stop the feed. |
| Which ledger delivers an FX transfer | Its first ledger alone; or all of its ledgers in the scope together | Together. The first breaks the other ledger's order, and a member without an account there would have to follow it. The price is that a reader of both stops on both while one is unreadable. |
| How a cursor remembers a shared event | A list of delivered positions; or by the positions alone | An event has been returned if the cursor has passed it on any of its ledgers. That also holds when `ledgers` changes. |
| How a read finds its records | A scan of the ring (15,000 x 200,000 records/s); a queue for each token; or a sorted list of accounts in each chunk | The sorted list. A queue's memory grows with the tokens whose scopes overlap. The interval index only records each scope's last match and wakes its reads. |
| What survives between two reads | Nothing; or the scope's entry in the index | The entry, for 30 s. Otherwise each read would insert and remove a range for each ledger. New entries wait in a list until scanning it has cost as much as a rebuild. |
| Repeats | Skip what a history stores as a repeat; or read its original | Skip it on one ledger, and otherwise read. A repeat of an operation that conflicted on another ledger is published as `id_conflict`, and all its ledgers must agree that it is an event. |
| How a resolver outside its scope finds a hold | A range for each resolver in each ledger's interval index (1.2 million for 15,000 members); or a negative key in the chunk's account list, and one map from keys to subscriptions | The key. It is a hash of the name, because the resolver may have no principal number yet, so the page confirms the name. Every reader now follows every ledger. |
| A cursor after a rollback | Trust it; or include a history mark | The mark of the cursor's own highest position, so a reader that had not reached the loss continues. |

## Measurements

`bin/scenario events --ledger-nodes 1 --standbys 1` on 40 ledgers with three gateways, one run each. **Other work kept the 32 cores at a load average of 60 to 140**, so the delays are upper bounds, and the runs
are not comparable with each other. No committed transfer lacked an event in any run.

| Members | Transfers/s | `limit` | Pacing | Events/s | Pages/s | Gateway cores | Transfer p99 | Result to event: p50, p99 |
|---|---|---|---|---|---|---|---|---|
| 3,000 | 10,000 | 1,000 | no | 28,600 | 19,600 | 2.4 | 15 ms | 19 ms, 90 ms |
| 15,000 | 50,000 | 1,000 | yes | 142,800 | 40,600 | 2.8 | 885 ms | 428 ms, 8,520 ms |
| 4,000 | 50,000 | 10,000 | yes | 143,400 | 52,800 | 3.8 | 77 ms | 61 ms, 153 ms |

The gain of pacing by itself has not been measured either.

- **The cost is in pages, which the first design overlooked.** In a profile of the second run, a gateway's I/O thread took about 28 us for each page, mostly in `send`, TLS and `recv`, and events took about 15 us of its node thread.
  Matching the index was a tenth of that. With an event for most members in each 20 ms, the goal would take several hundred thousand pages a second. `PagePacer` therefore spaces a busy reader's pages by up to 50 ms.
- **A reader's rate is at most `limit` divided by its round trip.** That is the likely cause of the second run's p99: the market makers' member has thousands of events a second, and a round trip took hundreds of milliseconds. The scenario now asks for 10,000.
- Creating 15,000 tokens took about two minutes of that run.

## The first runs at full size

On an otherwise idle 32-core machine, with 15,000 members at 200,000 transfers/s, 1,000,000 accounts, and `--gateways 6 --set io_threads=2 --ledger-nodes 1 --standbys 1`. One run each, with a profiler on one gateway:

| Followers | Transfers/s | Pages/s | Transfer p99 | Result to event: p50, p99 | Cores: gateways, followers, idle |
|---|---|---|---|---|---|
| Binary | 200,197 | 119,750 | 114 ms | 157 ms, 365 ms | 11.4, 6.4, 4.3 |
| HTTP | 60,222; the rest were refused | 18,450 | | 672 ms, 1,999 ms | 12.5, 3.0, 2.1 |

A run with three gateways did not end within 125 s. In the HTTP run 473,659 reads got 429, and 186,829 transfers had no event 5 s after the load. Whether the readers then catch up was not checked.

- A gateway's node thread was 69% busy with 20,000 pages and 96,000 events a second. Decoding, redacting and encoding the events is 26% of it, and feeds about 15%. A p99 of 100 ms needs about 190,000 pages a second.
- Over HTTP, collection took 68% of a core on a gateway, and queries to replicas rose. The likely cause is that late readers fall behind the ring, and then each asks all 40 ledgers for history.
- Replacing the ring's sorted map and the streams of a page, and pacing at 60 ms instead of 50, preceded these runs. Their gain was not measured by itself.

Not tried: building pages on I/O threads, copying a two-leg record without decoding it, and a stream that needs no request for each page.

## Readers before transfers

**Problem.** With HTTP readers, the gateways refused transfers while they still served pages. By the code, readers count as active principals, so the one that submits may cause only the
target latency. Readers took the CPU, the latency rose, that principal's window shrank, and its queue overflowed. Nothing told the readers.

All runs below have 15,000 members, 200,000 offered transfers/s, 1,000,000 accounts, six gateways, one ledger node in each zone, one standby and tmpfs, on 32 cores.
Each is one run, and the host took the share of CPU given as steal, so small differences mean nothing. Refusals include the warm-up.

| Build, over HTTP | Steal | Transfers/s | Refused | Pages/s | Gateways' cores: I/O, JSON, collector |
|---|---|---|---|---|---|
| Before | 8% | 187,790 | 16,699 | 43,976 | 4.1, 1.5, 5.5 |
| Slow ticks, with a profiler | 12% | 197,462 | 744,601 | 33,283 | 2.9, 2.3, 4.8 |
| Also throttling, inline JSON and the comparison in place | 28% | 160,564 | 991,285 | 7,733 | 1.8, under 0.7, 4.1 |
| Also the soft heap limit and the feeds' interval (`42a594a5`) | 4% | 129,607 | 863,767 | 8,972 | 3.9, 1.3, under 0.8 |

| Change | Reason | Gain by itself |
|---|---|---|
| Slow ticks | Each token has an in-process client, which ticked every 25 ms and sent a ping after 100 ms of waiting: 100,000 ticks a second on a gateway. | I/O threads from 4.1 to 2.9 cores, with a quarter fewer pages, so at most that |
| Throttling | While a frame has waited longer than the target delay, the interval of pages grows by half every 100 ms, until they are 2,000 a second or 1 s apart. | Pages fell to a fifth. That did not end the refusals: see below. |
| Up to 64 elements are written on the I/O thread | Waking a JSON thread was a fifth of those threads' CPU. | Not separated from throttling |
| Two answers are compared in place | The comparison copied each page two or three times, which was 12% of a gateway's allocation and 6% of its node thread. | Not measured |
| The soft heap limit grows with the rings | See below | The collector from 4.1 cores to under 0.8 |

**Wrong guesses.** The first was that history queries started the collapse. Two runs refused transfers with no failed read; so history is not needed for that.
The second was that fewer pages would be enough. With a fifth of the pages the collector still took 40% of the gateways' CPU, half of it in the old generation. A gateway had 265 MB of live objects,
of which the ring was up to 148 MiB and is replaced every few seconds, and a soft limit of 768 MiB. A larger limit for every gateway was rejected, because one without readers would then touch new pages under load.

| Signal for throttling | Verdict |
|---|---|
| Mean latency above the target, as for HTTP bandwidth | Not built. A busy cluster is there for long periods without refusing anything. |
| A share of the node thread's time | Not built. Pages cost more on the I/O threads and in the collector. |
| **The wait for the admission window** | Chosen. A refusal follows it by a second. |

**The feeds' interval.** At 10 ms instead of 20, the p99 from a hold to its event in `instant` at 50,000/s was 54 ms against 95, and the median 20 against 30, in one run each. The other steps' p99 also fell by a third in that run, so part
of the gain is noise. A gateway's node thread took 11% more CPU. The interval returns to 20 ms while pages are further apart than 10 ms.

**The fault is not fixed.** The last run still refused a third of the transfers, with six idle cores, and its p99 from a result to its event was 12 s. Its busiest thread, at 72%, was a ledger node's thread for feeds;
those threads together took 2.2 cores, against 0.8 in the first run. The gateways' I/O threads were next, at up to 68%. The binding resource is not established.

**Throttling may have made it worse.** Both runs with it had 429s (65,653 and 113,551) and about 500,000 transfers without an event 5 s after the load. Both runs without it had neither, and a higher rate, although a run of
the previous section collapsed without it. A ring covers about 4 s here, so a reader that is delayed by 1 s at each page has less margin before it needs history. The next experiment is the last build without throttling, and then with a larger ring.

The binary protocol was not measured again: three runs did not end within their time limits. In a profile of one, a gateway's node thread had 44% of its CPU, half of that for pages, and its I/O thread 28%.

## Found by review

Readers behind the ring could fill a replica's 512 pending queries, as after a gateway's restart, and every gateway's feed of that ledger was then refused. Feeds are now exempt.
