# Deciding a reused random id without the archive

## Problem

The index had 56 bits of an id, so only the original's record could tell a repeat, a conflict and a false match apart. A sequenced operation cannot be withdrawn.
Once history was deleted, a gateway therefore [looked up every fresh random id](retry-at-the-start-of-an-outage.md) before sequencing it.

## Options

Only the last was built. The sizes of the others are calculated, not measured.

| Option | Verdict |
|---|---|
| 120 keyed bits in each run entry (18 B) | It proves that the operation has no effect. Its record still needs the original's content and time, so it stays undecided during an outage, and totals, log pages and sealing wait. |
| Also a content hash and the time, added by the claim (32 B) | The record is final, and the certified claim hash covers the new fields. But the outcome is unknown at a claim, so the client's result and the log page still need the archive. Every claim pays a hash, and every merge of the cold runs rewrites three times the bytes. |
| **Digests in files of their own, by position, derived from archived records (20 B beside the 10)** | Chosen. They include the outcome. Claims, runs and the filter are unchanged, a cluster that deletes nothing pays nothing, and a digest is rewritten once for each factor of eight. |

[Digests were reverted before](old-retries.md), because a member could find two contents with one unkeyed 64-bit hash offline. These hashes are keyed, so each guess costs a
sequenced conflict, and succeeds with probability 2^-64.

## Costs and limits

- Digests are not certified by a sibling, because replicas can classify ids differently and have different keys. Each file is compared with a second derivation, which doubles the scan and the hashing.
- A missing digest is never taken as an answer. The check reads the record, and gateways look unordered ids up again while fewer than two replicas are complete.
- Deletion does not wait for digests, because a full disk could then never be freed.
- An id that looks ordered in an open partition gets no digest. If sealing then classified it as unordered, it was neither looked up nor decidable without the archive. The manifest now keeps every interval that has counted as ordered, and gateways look those up.

## A wrong guess

The first version asked the history for a view through the candidate's position even when a digest would replace the record. `SealedIdsTest` showed a check that then hung in the local pool, where it is not reported as stalled.
