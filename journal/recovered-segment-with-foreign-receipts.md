# Another ledger's receipts invalidated a recovered segment

**Found by** a model's independent test of restores, as a defect of the [fix for misplaced segments](misplaced-segment-with-its-receipts.md).

**How it showed.** The operator recovered the reported segment, but not its receipts. The scrub and `restore` still reported it, and `--accept-data-loss` omitted it.

**Cause.** Another key's receipt marked any object as misplaced, whatever its hash.

**Fix.** It does so only if the object has that receipt's hash. Otherwise the segment's records and range decide, as they do without a receipt.

**Cost.** A copy reads each segment's two receipts once more.

**Test.** `RestoreCommandTest.recoveredSegmentIsCopiedDespiteAnotherLedgersReceipts`. `segmentThatContradictsItsReceiptIsRefused` had put another key's receipts beside an intact segment, which is this case. It now writes another hash into the segment's own receipts.
