# A standby outage stopped the archiving of copied segments

**Found by** a model's independent test of the [segment comparison](altered-sealed-segment.md), which caused it.

**Symptom.** With the standby down, two replicas in turn caught up from a sibling. No replica then confirmed or deleted a segment, and `status` named only the standby.

**Cause.** Copied segments have no vote, so only unanimity could verify them, and that included the standby.

**Fix.** Three equal replicas suffice unless the standby answers otherwise, as in a cluster without one.

**Cost.** If all three replicas have copies of one altered file while the standby is down, they now outvote it.

**Test.** `CopiedSegmentArchivingTest` fails without the fix.
