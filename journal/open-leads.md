# Open leads

Models found these in independent tests. None has a test. The settled ones are in the [closed leads](closed-leads.md).
Bugs that a test shows are in the [known issues](../docs/known-issues.md).

## Possible delay

| Where | Lead |
|---|---|
| HTTP bodies with an unknown ledger | Seen once, on a loaded machine: they delayed another principal's read. The gateway's client encodes them on its I/O thread, after it has refreshed its ledgers. The limit on a request's elements bounds that work. |

## Not tried on real processes

- Faults: a bad sector, and pages that vanish after a failed fsync.
- Deployment: systemd, Amazon S3, a real file above 5 GB, and a restore over a slow link.
