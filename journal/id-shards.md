# Id shards

**Problem.** The reference cluster saturated at 2,960,000 transfers/s on USD's node thread ([capacity-runs.md](capacity-runs.md)).
Parsing, id claims and the history depend only on the log, so other machines could do them and send a ledger only its own legs.
We had estimated 4,000,000 to 6,000,000/s for that.

**Decision.** That stage stays on the ledger's [own workers](worker-threads.md). Id shards raised saturation by 27%, or 22% over the improved workers,
for 44% more cores. At half of that load they missed a p99 of 50 ms in all three runs. The prototype is commit `16e2025e`, on top of `800d320`; the
present tree does not contain it.

## The prototype

```
gateway ──► sequencers ──► id shards ──► relays ──► ledger replicas
   └── records, split by id ───┘   legs, by ledger
```

A node with the role `shard` follows the log. Each zone has the same number, so a shard has three replicas, which need no protocol between
them. It stores its records in a history, claims their ids in an id index, and sends each relay of its zone the legs of that relay's
ledgers. The relay merges all shards' parts of a batch by position.

| Question | Options | Choice |
|---|---|---|
| What does a transfer claim? | A key for each ledger, as today; one key | One, instead of about 1.45. Only a reuse with other content claims for each ledger, which keeps today's outcomes. |
| How does a shard get records? | The whole log; split by the gateway | Split. Relays then get no copies. |
| Who merges the shards? | The replica; its relay | The relay. Otherwise every ledger node would get a message from every shard. |
| Where are outcomes stored? | Sent back to the shards; on the ledgers | On the ledgers, with the legs, which also remain their write-ahead log. A gateway joins both for a page of the published order. |
| Who answers a retry? | The shard; a ledger | The shard names the original to the transfer's first ledger, which has the outcome. An old retry thus reads a file on two machines. |

It omits:

- Restarting a shard. It syncs its history and id runs, but stores no manifest, and the log does not wait for it.
- Lookups, statements, and the original's position in an `id_conflict`.
- The archive, the scrub, snapshots and hash comparisons for shards, and therefore backups.
- Catching a ledger up from the log; only a sibling can. A relay cannot use another zone's shard, so one dead shard stops its zone's relays.
- Passing a cold check. A shard holds its output until the check ends, so a slow archive would stop every ledger.
- Storing the claims of a reuse with other content; they stay in memory.
- Layout changes, resharding and the simulator.

Its `IdShardsTest` sends 30,000 operations with retries, conflicts, conditions and expiry through real processes, kills a shard replica, and
compares results and replicas with serial execution. It failed when we made the shard ignore a reuse's claims. `bench --verify replicas`
passed four times, on up to 18 million operations. The runs on separate machines were not verified.

## Set-up

AMD EPYC virtual machines on shared hosts, with TLS and fsync, no standby and no archive. Each zone had four with eight cores: USD and a
relay; EUR and the root relay; GBP, a relay and a gateway; the sequencer and a gateway. Shards had machines of their own, in addition to
those 96 cores, and `parallel_threshold=200` because their items are smaller. A line `HOST shard ZONE` in the hosts file adds one.

The workload was `clearing` on **three ledgers** and 4 million accounts. USD is then in 67% of transfers instead of 43%, so it binds on
few machines; the rates are not comparable with those for 40 ledgers. All clusters stayed up and took the load in turn, from three
generators. Saturation is a closed loop measured for 8 s. CPU and bytes are for each transfer of the whole cluster, and USD's are the mean of its replicas.

## Six shards a zone, on 42 more cores

`7fc21e34` has the improved workers, and other changes since `800d320`. Each cell has three runs, or their range.

| | `800d320` | Id shards | `7fc21e34` |
|---|---|---|---|
| **Saturation**, millions/s | 2.03, 1.98, 2.24 | **2.58, 2.59, 2.42** | 2.10, 2.10, 2.26 |
| USD's busiest node thread | 100% | 97 to 99%; a shard's 25 to 28% | 100% |
| USD's node thread, ns | 318 to 341 | 284 to 294 | 288 to 327 |
| USD's process, ns | 954 to 1,090 | 548 to 602 | 825 to 935 |
| All processes, us | 12.7 to 14.5 | 12.9 to 14.3 | 12.6 to 13.1 |
| **1,200,000/s** for 6 s: p50, ms | 25, 31, 28 | 31, 34, 31 | **25, 22, 22** |
| p99, ms | 45, 51, 48 | 76, 65, 54 | **43, 42, 42** |
| From placement to outcome, p50, ms | 2.6 to 3.3 | 5.1 to 7.1 | 2.5 to 2.6 |
| USD's node thread, ns | 339 to 376 | 317 to 323 | 325 to 336 |
| All processes, us | 17.1 to 17.8 | 21.3 to 24.2 | 16.2 to 16.9 |
| Bytes to USD; sent by all nodes | 26; 472 | 13; 508 | 26; 474 |
| **200,000/s** for 4 s: p50, ms | 19, 16, 18 | 18, 20, 20 | 19, 19, 14 |
| p99, ms | 40, 115, 62 | 114, 55, 63 | 175, 162, 155 |
| From placement to outcome, p50, ms | 1.2 to 2.3 | 3.2 to 4.3 | 1.2 to 2.7 |
| All processes, us | 57 to 59 | 73 to 78 | 54 to 58 |

The p99 at 200,000/s does not compare the designs. Those generators had run for only 3 s, while the next ones started on their machines, and
every side had spikes in the same seconds. We did not find why `7fc21e34`'s were higher.

At saturation without shards, a slow USD replica fell behind in every run, which lowers those two columns' CPU. In four runs it fetched from a
sibling throughout, at 48 to 59 MB/s, which was less than the live rate although neither node thread was saturated.

## Two shards a zone, on 18 more cores

These were other machines. The rows with a rate are single runs.

| | `800d320` | Id shards |
|---|---|---|
| Saturation, millions/s | 2.33, 2.33, 2.43 | 1.92, 2.32, 1.83 |
| Busiest node thread | USD, 98 to 100% | A shard, 82 to 91%; USD 53 to 67% |
| 1,200,000/s: p50, p99 | 19, 38 ms | 27, 82 ms |
| 200,000/s: p50, p99 | 12.2, 21 ms | 15.2, 25 ms |

## Forty ledgers on one machine

Both designs ran three times on 32 cores, with two shards a zone. The host withheld so much CPU during the second pair that neither held its rate,
and it slowed the third pair too. These are the first and the third, all verified:

| | `800d320` | Id shards |
|---|---|---|
| 200,000/s: p50, p99, ms | 4.5, 9.4; 28, 68 | 5.7, 10.3; 20, 50 |
| 500,000/s: p50, p99, ms | 5.5, 11; 80, 276 | 8.8, 19; 43, 188 |
| 500,000/s: all processes, us | 22.4; 23.4 | 25.8; 30.0 |
| Bytes to USD | 19.7 | 8.9 |

## Wrong guesses

- **We counted work that had already left the thread.** USD's process used 45% less CPU, but its node thread only about 10% less at equal
  load. Workers and background threads were already doing most of what the shards took. On the prototype's saturated thread, half of the samples
  were in checking and applying legs and 15% in other ledgers' results. Decoding legs and their history took 25%, in a run where the replica
  chose not to use its workers; without that too, the design would gain another third at most.
- **Workers and shards remove the same work.** On `7fc21e34`'s saturated thread, parsing, decoding, claiming and waiting for them were 21% of the samples.
  We did not build shards on top of it.
- **A transfer costs a shard's thread more than it had cost USD's,** 550 to 800 ns, so two shards were slower than none.
  A third of that is encoding legs, which is new work.
- **Legs were to take 12 B instead of 49.** With positions, ranks and results, USD received 19 B for each of its operations instead of 39. Its relay is on the same
  machine, and an I/O thread receives them, so we did not try to shorten today's slices.
- **A batch waits for the slowest of all shards,** cold checks included. With two busy shards the stage took 2.6 ms at p50 and 28 ms at p99, and with six 0.6 and 3 ms.
- **The host matters more than the design.** At 1,200,000/s, the same build kept USD's thread 21% busy on one machine, and 47 to 51% on the other two.

Shards would pay where a ledger's ids or history outgrow one machine's disk, which they divide and workers cannot.
