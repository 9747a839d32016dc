# One table of messages, one client for replicas, and one fair queue

The numbers of message types were in eight classes, and most messages were written in one class and parsed in another. Some
travelled as another type: a segment vote as the fetch of a file named `votes`, a cancellation as a query without a body, and a leaf's
first section as a subscription. Seven classes chose and timed out their calls to replicas, and three ordered principals.

## The table

| Option | Result |
|---|---|
| `int` constants and a test | Nothing ties a number to its schema. |
| A generic `MessageType<T>` | It types each body, but no `switch` can use it. |
| An enum with each schema's class (chosen) | The sender names only the body, so type and body cannot differ. The receiver still names the parser. |

The enum refers to the generated classes, so all of them moved to the leaf package `schema`. The archive's had been below `objects`, which imports `messages`.

A sized body followed by raw bytes would let history and snapshot ranges have schemas without a copy. It would be a second framing for
two or three integers, so they stay hand-encoded. Values that the log or a client also reads, such as a layout or a token table, keep
their one codec and travel in a `bytes` field. The handshake keeps its fixed prefix, from which any release reads the protocol versions.

## What protobuf costs

A HEALTH message of 40 ledgers is the largest periodic one. These are three rounds of 30,000 in thread CPU time, on a loaded machine.

| | By hand | Protobuf lite |
|---|---|---|
| Size | 1,284 B | 1,964 B |
| Encoding | 4.0-6.7 µs | 36-40 µs |
| Decoding | 4.2-8.4 µs | 9.8-16 µs |
| Allocated by decoding | 10.7 KB | 18.7 KB |

A relay sends at most 40 a second, which is 0.16% of a core. That factor is why messages for each transfer or batch stay hand-encoded.
Loading all schemas takes 112 ms, so a node does it in its warm-up. Otherwise the first outcome request would pay its part during a failure.

## Calls

`CatchUp` had a private clock that skipped the node's long turns, so that a busy replica did not blame its siblings and fall back to the log.
That rule is now in `ReplicaCall`, for every caller. The wait for the siblings' first positions counts polls instead of time, to the same effect.

A call drops the replies that arrive after it has ended. A source that always needs longer than the timeout would then never deliver, so `CatchUp` also
takes those: the inbox checks each piece against its cursor.

`OutcomeRepair` keeps its rounds and backoff. They decide which positions to ask about, and how often, for thousands of operations at once; a call for
each would cost more than the repair.

## The fair queue

`FairQueue` was round-robin, and allocated for each task. Submissions need the principal with the least cost in flight first, and no allocation. The
queue therefore takes a usage function, links its entries intrusively, and reuses its owners. `FairExecutor` had ordered principals by the time used. It now orders them by
their running tasks, which needs no clock, and still reserves its last thread.

## A test that depended on its seed

`substituteLeafFetchesTheChunksWhoseCopiesAreIncomplete` began to see no fetch, probably because request ids draw from a node's random stream, and so shift
every later draw. It had relied on a window of 1 or 2 chunks before the substitute's report reached the gateway, in each of 14 runs. It now drops that report once.
