# The S3 client

## Refused conditional writes

**Problem.** Calls failed with `Broken pipe` after a creation found its key taken. MinIO refuses such a PUT without reading its body,
and closes the connection, which the client has put back in its pool. Three remedies were added together, and none was tested alone.

Eight threads created the same key, for 20 keys of 8 bytes or 1 MiB, each followed by a read: 180 calls. MinIO 2025-01-20 on loopback, SDK 2.59.7,
three alternating runs.

| Remedy | Failed calls | Retried requests |
|---|---|---|
| None | 29, 33, 28 | 37, 37, 39 |
| A HEAD of the object and of the bucket first | 11, 9, 10 | 52, 53, 53 |
| Six attempts | 30, 26, 31 | 38, 40, 38 |
| Idle connections closed after 5 s | 31, 30, 27 | 37, 38, 38 |
| Those three | 4, 3, 14 | 56, 50, 56 |
| **`Connection: close` on a conditional PUT** | 0, 0, 0 | 0, 0, 0 |

Only the last remains. It costs one new connection for each segment. The guess that idle connections mattered was wrong: after 45 s
without calls, no variant retried a request, also with `MINIO_IDLE_TIMEOUT=10s`.

## The code against the documentation

Read: Amazon's pages on conditional writes, `ListObjectsV2` and the SDK's checksums, and the SDK's `ResponseTransformer`, `Apache5HttpClient`
and `StreamingRequestInterceptor`. Those sources were of earlier versions than 2.59.7, so `ArchiveTest` checks the changed behavior against MinIO
or a scripted server. Nothing was run against Amazon S3.

| Subject | Documented | The code |
|---|---|---|
| Conditional writes | A concurrent one can get 409 `ConditionalRequestConflict`, and should be retried. | **Changed:** it counted as an outage. |
| | A retry can get 412 for its own object. | No caller depends on which writer won. |
| Retries | A body that is read from the returned stream is outside the retries. A transformer is retried only if it throws a retryable exception. | **Changed:** a range that was cut short failed the call. |
| Ranges | HTTP lets a server ignore `Range`, and send the whole object. | **Changed:** those bytes failed their checksum, and the object was reported as damaged. |
| Listings | A page has at most 1,000 keys, and may have fewer. | The SDK's paginator follows the tokens. |
| | Directory buckets do not sort their keys. | **Changed:** they are refused. |
| Checksums | Since 2.30.0 the SDK sends a CRC32 with each upload. | It relies on that for uploads. Reads rely on the blocks' own checksums, since most are ranges. |
| Partial uploads | Only multipart uploads leave parts behind. | It uses none, so an object has at most 5 GB. |
| Connections | Each client has one bounded pool. | **Changed:** the limit is 256, above the number of threads that call the archive. |

There was no compression code to read: the product uses none ([measurements](history-layout.md)).
