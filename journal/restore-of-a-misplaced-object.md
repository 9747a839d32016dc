# `restore` executed another ledger's segment

**Found by** a model's independent test of the operator's tools.

**How it showed.** With EUR's segment at the key of USD's, `restore` exited 0, and all three replicas served a wrong balance.

**Cause.** It checked only a segment's checksums and number. Tails and the pieces of an image named no ledger either.

**Fix.** A segment must have the hash in its confirmed receipt, whether it is executed or inherited. Tails and pieces start with a mark that identifies the ledger.
Every record that goes into an image must name its ledger, which is the only check for an unconfirmed segment or a tail of an earlier build.
A refused object counts as [lost](lost-segment-blocks-restore.md).

**Cost.** `restore` reads each segment once more, and decodes the records after the snapshot. A tail has 24 more bytes.

**Tests.** `RestoreCommandTest.segmentThatContradictsItsReceiptIsRefused` and `tailOfAnotherLedgerIsRefused`.
