# Divergence in the simulator

## Problem

The only divergence that a seed drew was one altered opening on an idle cluster without other faults. No quorum ever
disagreed, so the 1,000 fixed seeds did not test the rule of two computations.

## Design

`DivergenceFaults` picks one copy of one ledger in a run with random faults. It alters that copy's state, verdicts, input or ids up to 20 times,
and sometimes crashes all of its siblings, or all but one, at that moment. Its zone counts as the one with damaged disks. The
faults have their own random source, so the regression seeds keep their draws.

## Mutations

Seeds 0 to 999, with divergence in 35% of the runs with random faults, with or without an archive:

| Code | Failed seeds | Failures |
|---|---|---|
| Unchanged | 2 | A wrong outcome in the archive |
| A last copy answers reads alone, as it did before the shadow | 11 | Those 2, and 9 wrong reads |
| `Quorum` and `VerdictQuorum` accept one computation | 54 | Wrong outcomes and reads, rebuilds of correct replicas, and stalls |
| `Inbox` ignores the input hash | 4 | 2 wrong reads, a stall, and 1 of the unchanged code's failures |
| Checkpoints commit without certification | 0 | |

## Findings and gaps

- **The seeds do not test certification.** That needs a checkpoint of diverged state before any hash comparison, and then a copy of it while no other sibling runs. Only scripted tests cover it.
- The archive had a diverged replica's wrong outcome in seeds 254 and 939. The likely cause is that one replica alone uploaded a tail.
- In 3 of the first 60 seeds with forced divergence, a diverged replica never decided an FX transfer. Fetched outcomes that said "repeat" were ignored, so a replica that had lost the id waited forever. They are now a conflict.
