# Rotating keys, and upgrading, without a stop

## Keys

**Problem.** Only the first certificate of `ca.pem` was trusted, and keys were read at the start. A rotation stopped the cluster for 33 s.

| Option | Result |
|---|---|
| Trust all of `ca.pem`, and do three rolling restarts | It works, at three leader changes and 360 restarts for 120 nodes. |
| Also reload the files every second | Chosen. `RollingChangeTest` rotates under 1,457 transfers without a refusal. |
| Also close the links of a removed authority | Not built: the last file reaches all nodes at once, and would cut every link. After a leak, one rolling restart ends them. |

An authority's subject and key identifier used to come from the cluster id alone. They are unique now, so that a proxy can tell two in one file apart.
Each node reports a fingerprint of its certificates, and `rotate-keys` refuses a step until all have the previous one.

## The cluster version

It was a field of the log's no-op entries, which only sequencers read, and nothing could raise it. A ledger node of an old release would have opened newer files.
The layout already reaches every node, is stored before use, and is in each manifest, so the version moved there, and the field was deleted.

`RollingUpgradeTest` builds its second release from the same sources, with another release number and cluster version. It shows the procedure and its refusals. That
a later release really keeps to the old formats is for that release to test against this one.
