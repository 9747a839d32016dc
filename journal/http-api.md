# The HTTP API is an adapter over the Java client

## Problem

HTTP and the binary protocol offer the same calls. Written twice, their validation, deadlines and result mapping would
drift apart. HTTP also has to carry 200,000 transfers/s in batches, and 10,000/s unbatched, on a gateway of four cores.

## Decision

Each I/O thread keeps one `HexmoorClient` for each token in use, connected to the gateway through an in-process link. A
route parses JSON, makes one client call and writes JSON. The gateway's node thread sees only binary frames.

The price is value objects: parsing allocates 744 bytes for a two-leg transfer. A parser that writes the binary encoding
directly would avoid them. It was not built, because parsing takes 0.5-1.0 us of CPU a transfer, and the whole gateway
about 4-5 us.

Jackson's own duplicate detection was not used, because its exception ends the document, and one wrong transfer must
not fail its neighbours. A bit mask for each object finds repeated and missing fields instead. After a wrong field the
parser reads the rest of the object, so the refusal has the id even when the id comes last.

## Measurements

`bin/benchmark-http --duration 5`, on a local cluster with three ledgers, over loopback without TLS, with the gateway
pinned to four cores. **The 32-core machine was shared with builds and simulations (load average 47-105), also on those
four cores**, so the times are upper bounds. The load is closed loop, with two-leg transfers on 100,000 accounts.

| Transfers a request | Connections | Committed/s, each run | p99 ms |
|---|---|---|---|
| 1,000 | 16 | 305,600; 266,600; 248,400; 226,600; 314,400; 230,000 | 120-189 |
| 1 | 256 | 14,928; 8,289; 7,695 | 54-162 |
| 1 | 1,024 | 7,733; 16,344; 5,912 | 828-1,526 |

The batched aim held in these six runs. The unbatched one held in two of six. An unbatched request cost the gateway
about 105-140 us of CPU, and it never used more than 1.7 of its cores, so the limit seems to be the shared machine. That
needs confirming on an idle one. An earlier run at a load average of 145 gave 132,000/s and 2,003/s.

Median milliseconds of 21 calls, in the second and third runs:

| Route | 1 element | 10,000 elements |
|---|---|---|
| `POST /v1/transfers` | 14-16 | 81-97 |
| `POST /v1/accounts` (repeated openings) | 15 | 118-176 |
| `POST /v1/balances` | 15-16 | 43-45 |
| List accounts | 10-14 | 25-31 |
| Statement | 19 | 32-44 |
| `GET /v1/log` | 11-12 | 28-36 |
| Read or update an account; look up an id; list tokens | 7-17 | |
| Ledger totals | 15-22 | |

## What the timings found

| Finding | Change | Result |
|---|---|---|
| The worst gap: a statement of a missing account took 8.5 s (load average over 200) on 8 million operations, and returned an empty page with a cursor. The replica summarizes its history to look for the opening. | The client reads the account before the first page. | 404 in 69 ms on 13 million operations. Each first page costs one more round trip. |
| Quoted integers, which JavaScript callers send, took 1.1 us a transfer against 0.5-0.9 us for numbers. | A digit loop replaced a regular expression. | Both take 0.9-1.0 us in one run; 936 bytes allocated instead of 1,480. |

Listing accounts at position 0 took 9.5 s in the same run as that statement, because the replica undoes the history
back to the position. That is unchanged.

A wrong guess: the first run gave 182,600/s and 8,099/s, and was taken for a four-core figure. The local launcher had
told the gateway's JVM that it had one core. `HEXMOOR_JAVA_OPTIONS=-XX:ActiveProcessorCount=4` corrects that.

Jazzer ran 129,795 inputs through the JSON parsers in 60 s, and found nothing.
