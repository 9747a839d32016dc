# Garbage collection deleted a tail that the head referenced

**Found by** simulator seed 277 at f656787f: a restore failed because a tail of the head's tree was missing.

**Cause.** The collector finds garbage with a tree from a grace period ago. That is safe because a successor adds only keys beyond the tree's epochs. A lost tree breaks the rule:
its successor starts empty, and uploads the history again in tails that end before the old tree's end. The collector deleted one. A replica uploaded it again half a second later, and the restore fell in between.
The model of garbage collection has no lost tree.

| Option | Verdict |
|---|---|
| A lost tree keeps its epochs | Not built. The first new tail would have to pass the old end, so an idle ledger would have no backup. |
| Spare the keys that the head references | Not built. A tail that is uploaded but not yet committed would still be deleted. |
| Delete only what is garbage for both the old tree and the head's | Built first. It costs a second listing, and a deletion that was planned before the loss still removed the new tail of the same key. |
| Use the generation as the epoch of a tail | Not built. It changes every tail's key, and does not fit checkpoints and snapshots, which are committed several generations after their upload. |
| **Give the keys an incarnation (chosen)** | The successors of a lost root put its generation into each deletable key. A tree deletes no key of a later incarnation, and adds none of an earlier one. |

A deleted key has at most the incarnation and the epoch of some published tree. A later tree has either that incarnation and adds only later epochs, or a later incarnation, because generations only grow.
No tree therefore adds a deleted key, whatever the delay. The keys of a cluster that has lost no tree are unchanged. `LostTreeTest.delayedDeletionsOfTheLostTreeSpareItsSuccessor` runs the old tree's collection after the rebuild.
