# Client retries and failover

## Problem

A gateway can crash, pause or lose its links with operations in flight. The client must then keep their order, and never
report `refused` for one that may be in the log. It must also handle a million operations a second.

## Decisions

| Question | Choice | Rejected, by reasoning rather than measurement |
|---|---|---|
| State of an operation | One byte in its batch: in flight, done, may have been sequenced. The future API is a listener on the same batches. | An object for each operation |
| Memory of waiting transfers | The budget is released for each operation, and a batch is compacted once three quarters are done. | Releasing whole batches: one waiting transfer in each would block the client |
| Order across gateways | One connection at a time; resend everything unanswered in order. Each gateway keeps its stream's order, so the first occurrences in the log are in order, and the others are duplicates. | Spreading operations over gateways |
| Order after a refusal | The gateway fences the refusal's cause on the connection. The client sends `RESUME`, waits one round trip for every refusal, and resends in order. | Holding new operations in the client: those already sent still overtake, and one unavailable ledger would stop the others. Queueing in the gateway: it needs the client's whole window of memory, and the client could not fail over on a refusal. |
| A paused gateway | A ping after 100 ms of silence, and failover at 750 ms, counted in ticks so that the client's own pause counts once. | A timeout on results: a transfer may rightly wait for long |
| A paused gateway at connect | Start the next gateway's handshake too; the first to finish wins. | A short connect timeout, which a cold JVM's first TLS handshake can exceed |

A fence makes a retry go-back-N, so we expected it to slow bulk loads under shedding. Opening 15 million accounts on eight
ledgers (six cores, a 64 MiB window) took 18.5, 19.9, 20.8, 21.2 and 24.4 s with fences, and 20.6 and 20.9 s without. It
doubled the refusals, from 21-28 million to 34-55 million, but the ledgers stayed busy. Lifting a fence when the first
refused operation returns was dropped on paper: a later refusal may still be on its way, and a new operation would pass it.

## Measurements

Four runs of one million two-leg transfers through the bulk API, over TLS, on a shared machine (load average about 70):

| Path | Caller's CPU for one operation | I/O thread's CPU | Rate |
|---|---|---|---|
| `submitBatch` | 105-157 ns | 235-635 ns, falling as the JIT warms up | 382,000-510,000/s, on one ledger with a 2 MiB window |
| `LogReader`, 13.7 million records, one run | 77 ns | 67 ns | 3,855,000/s |

By CPU, one client could submit several million a second. That rate was not reached in these runs.

## Mistakes

- The first version flushed its first frame before the socket was connected, and the TLS handshake never finished. Tests
  with a fake transport could not see it; the first test against a real cluster did.
- The rule that leaves a gateway which completes nothing for 3 s first covered reads too. It would have restarted any
  longer scan forever, so it now applies only while operations wait.
