# One damaged listing halted the cluster

**Found by** a model's independent test of the operator's tools, on real processes with a proxy before the archive.

**How it showed.** One flipped bit in a listing of `cluster/states/` made the leader refuse every transfer until its restart, and advise a restore.

**Cause.** The [rollback check](rolled-back-cluster.md) keeps the highest position that it has seen, and took it from a name, which has no checksum.

**Fix.** A name above the position of `cluster/state` counts only if its object exists. Requiring an intact object would let damage hide a rollback. The first answer after a start, and a position
from the names of tails, also need a second listing that agrees. Otherwise the read counts as an outage, and is repeated.

**Cost.** At most one more request for each read, and a second read after a start.

**Test.** `ArchiveOwnershipTest.damagedListingsDoNotHaltTheLog`. No test covers the second listing.
