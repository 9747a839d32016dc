# An edited cluster.toml could make every replica delete its data

**Found by** a model's independent test of the operator's tools, on real processes.

**Symptom.** A removed gateway was started with `layout_version = 100` and another placement in its file. Every node adopted that layout, and all
replicas deleted their data. The removed key also still read every node's status.

**Cause.** A node took any higher version from its file, and any higher version from any peer. Control links never checked for a removal.

**Fix.** A layout is *confirmed* if it is version 0, comes from the log or the node's store, or comes from a peer that has confirmed it. Only a confirmed layout is stored or
sent, and a stored one takes precedence over the file. A replica is deleted only when a layout is adopted, and so only by a committed one. A leader
whose layout is unconfirmed, and that has met an earlier version, commits no change on top of it. No layout may revive a removed node. After its drain time,
a removed node can only fetch the layout, and its control requests close their link at once.

Messages that were held for a higher version are checked again when that version commits, because an edited file can have the same number.

**Cost.** One byte in each greeting, which the previous release ignores. A node of the previous release cannot say that its layout is unconfirmed, so an edit of its
file still spreads until it is upgraded.

**Tests.** `MembershipTest`, from `layoutFromAnEditedFileDoesNotSpread` on, and `AuthenticationTest.removedNodeReadsNoStatus`.
