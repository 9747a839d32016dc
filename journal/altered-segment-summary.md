# An altered segment's summary stayed in the archive

**Found by** a model's reading of the uploader, and then shown in the simulator. After every replica had deleted a correct segment, a statement answered `not_found` for an account that the segment opens.

**Cause.** Each uploader replaced the summary before it wrote the receipt. A replica with an altered segment stopped between the two, and a third confirmed the correct replica's receipt. No receipt covers a summary, and all replicas
read the same one, so comparing their answers did not help.

**Fix.** The replica that confirms a receipt uploads the summary afterwards, so its source has two votes. If that fails, the first statement that needs the summary builds it.

A second upload by the confirming replica was not built: a slow uploader could still overwrite it. A hash of the segment in the summary would change the format.

**Cost.** An unconfirmed segment has no summary in the archive. Two replicas that confirm at once both build it.

**What remains.** A replica of an earlier release still uploads before the confirmation, and existing summaries are not checked. Delete a suspect one; the next statement builds it again.

**Test.** `AlteredSegmentTest.summaryOfAnAlteredSegmentIsNotArchived`.
