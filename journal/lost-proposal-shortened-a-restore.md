# A lost object of a proposal shortened a restore silently

**Found by** models testing the restore, in two ways.

**How it showed.** The sequencers failed, and the replicas then proposed roots with acknowledged transfers. With one flipped bit in such a root, `restore` exited 0 at position 4 of 104.
Without the `.marks` object of the proposal's last segment, or without its tree nodes, it exited 0 at position 3 of 1026. An intact proposal whose last segment had no mark was dropped too.

**Cause.** `ProposedRoots` and `LedgerSource` turned each failed read into "no proposal". They read neither a root's second copy nor the marks of an earlier segment.

**Fix.** A restore reads either copy of a root, and searches the marks backwards. The start of the input hash, in the committed tree, uses the same search.
Whatever stays unreadable is recorded with the position that it hides: a root's key has that position, and so has a segment's entry. A root whose parent is gone counts too.
`Restore.selectPosition` makes each that hides a later position of a limiting ledger a damage, which needs `--accept-data-loss`.

**Rejected, not built.** Consent for every damaged root would stop restores for roots that a sibling has superseded, and teach operators to give the option always.

**Limits.** A root of which both copies are missing, and which has no child, is referenced by nothing, and looks like one that was never uploaded.
Records after a proposal's last mark are not restored, because no input hash covers them.

**Cost.** None for a running cluster.

**Tests.** `LostProposalTest`. `DivergedProposalTest` now removes both copies of the roots that it replaces.
