# Open leads

Models found these by reading the code, mostly in independent tests. None has a test, only those marked "seen once" were run, and a later change may have ended some.
Bugs that a test shows are in the [known issues](../README.md#known-issues).

## Possible loss or wrong answer

| Where | Lead |
|---|---|
| A [replica of another log](history-of-another-log.md), after every other node is rolled back | It may skip dropped log segments if it has no local record, or if the previous release started the next segment and the positions are equal. |

## Possible crash or hang

| Where | Lead |
|---|---|
| Heap limits | Without `heap_mebibytes`, `restore --hosts` [cannot know](restore-to-small-heaps.md) whether the accounts fit smaller machines. After a node's ledgers change, its block and id caches keep their limits until a restart. |
| `HttpConnection` | A POST whose response outgrows its reservation while the principal's share is full is executed, and its connection closed. |
| HTTP bodies with an unknown ledger | Seen once, on a loaded machine: they delayed another principal's read. They are encoded on the I/O thread. |
| `ClientSession` | While a restarted query waits, the client does not leave a stalled gateway. A balance read that waits for 3 s changes the gateway, which fails a token command in flight. |
| `log export --follow` | It retries a wrong CA or host name without end. |
| `log export` | [Pages in flight](prefetched-log-pages.md) can expire if the link slows abruptly. |
| `ledger add` | It does not [check the heap](ledger-added-to-a-full-node.md) of a host that does not answer. |

## Not tried on real processes

- Faults: power loss, clock jumps, packet delay, and pages that vanish after a failed fsync.
- Deployment: systemd, Amazon S3, a real file above 5 GB, and a restore over a slow link.

## From a test of the last fixes

None was run.

