# A sealed segment that is altered with valid checksums is never repaired (open)

**Found by** a model's independent test of the disks, on real processes.

**Symptom.** The replica gave wrong lookups and statements through repeated scrubs. With an archive, `status` blamed the archive and `verify` passed.
Without one, replacing the other two disks spread the segment to every replica in one of two runs, and an exact retry got `id_conflict`.

**State.** Open. `AlteredSegmentTest.scrubRepairsAnAlteredSegment` is the expected failure. It takes a defect or an edit that recomputes the checksums.
