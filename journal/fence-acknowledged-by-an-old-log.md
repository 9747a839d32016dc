# A rolled-back log acknowledges a fence (open)

**Found by** a model testing the restore on real processes, in two of two runs.

**How it showed.** All nodes were killed under load, `restore --take-over` fenced the archive, and the cluster started with every sequencer on an old disk, which is outside the fault model.
The log acknowledged the fence at its old position. A second restore exited 0 at position 297, although clients had results through 529. It printed that the old log had gone further.
With current disks, or one old one, it restored every acknowledged position.

**Cause, by reading.** `FenceWatch` writes the committed position without the rollback check, and `restore` trusts any acknowledgement with the right log id.

**Not fixed, and no test.** `restore` should need consent when the acknowledged position is below one that the archive proves.
