# Garbage collection deleted a tail that the head referenced

**Found by** simulator seed 277 at f656787f: a restore failed because a tail of the head's tree was missing.

**Cause.** The collector finds garbage with a tree from a grace period ago. That is safe because a successor adds only keys beyond the tree's epochs. A lost tree breaks the rule:
its successor starts empty, and uploads the history again in tails that end before the old tree's end. The collector deleted one. A replica uploaded it again half a second later, and the restore fell in between.
The model of garbage collection has no lost tree.

| Option | Verdict |
|---|---|
| A lost tree keeps its epochs | Not built. The first new tail would have to pass the old end, so an idle ledger would have no backup. |
| Spare the keys that the head references | Not built. A tail that is uploaded but not yet committed would still be deleted. |
| **Delete only what is garbage for both the old tree and the head's (chosen)** | The head's own epochs protect later uploads, and an unreadable head deletes nothing. It costs a second listing. |

A deletion that was planned before the loss, and arrives after the new upload of the same key, remains possible. The replicas then upload the tail again.
