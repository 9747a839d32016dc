# Opening the data of earlier releases, and freezing format version 4

**Problem.** The fixtures show that the migration reads simulated files. They do not show that the changelog's steps work on real processes, or that a released client
can use a new cluster. The fixture writer also produced only the operations of version 3, so a version 4 fixture would have frozen no hold, approval or layout change.

## Upgrades on real processes

Each run started a local cluster of an earlier release, with 11 nodes. Versions 2 and 3 added a fourth ledger, and had 128 KiB segments, of which most were only in a `file:` archive.
The load was that release's `bench` at 4,000/s, and HTTP transfers of two principals with ordered, random and counter ids, conditions, expiries and retries.

| Version | End of the old cluster | Log entries compared | Retries with their first result |
|---|---|---|---|
| 1 | `prepare-upgrade` twice under load, then a stop | 93,411 | 31,120 |
| 1 | Killed under load | 93,118 | 15,520 |
| 2 | `prepare-upgrade` twice under load, then a stop | 92,994 | 35,480 |
| 2 | Killed under load | 93,772 | 15,840 |
| 2 | Killed, and restored from the archive alone | 92,171 | 13,840 |
| 3 | `prepare-upgrade` twice under load, then a stop | 91,119 | 47,760 |
| 3 | Killed under load | 90,038 | 11,640 |
| 3 | Killed, and restored from the archive alone | 90,504 | 12,200 |

No entry, statement or retry differed, `verify` passed on every replica, and a revoked token stayed revoked. A restore lost the transfers after the archive's last upload, as documented.
Each new cluster was then restored from its own archive, and answered the same retries. After each upgrade, the old release's Java examples, `bench`, `verify`, exports and token commands worked.

Each row is one run, on builds between `b36ebcdc` and `c5a4d5cc`. None used S3 or several machines.

| Finding | Change |
|---|---|
| An archive whose configuration has `relay_evaluation` could not be restored. The changelog's remedy, to edit `cluster.toml`, does not reach an archive. | `restore` omits that setting. |
| An earlier `hexmoor status` uses a node's key if the directory has one. The new nodes refuse its links, so it reports that none is running. | The changelog names this break. |
| The changelog told a local cluster of version 1 to create its archive, which `cluster start` already does. | That step is gone. |
| A UTF-16 hosts file failed with "Input length = 1". | It is read, and a TOML file that is not UTF-8 is named. |

## The fixture

`Version4Content` adds each new kind of operation twice, before and after the other traffic, and changes the layout. The test checks them after a restart and after a restore.
It also requires a file of each kind, because the first drafts passed without some:

| Draft | Lacked | Cause |
|---|---|---|
| The earlier traffic and settings | Snapshots and id summaries | 577 positions reach neither the fourth common checkpoint nor the eighth partition. |
| Partitions of 32 positions | Every sealed partition, also with 320 ordered ids | Not examined; partitions of 128 positions work. |
| 1,200 ordered ids in one burst | Snapshots | Not examined; spreading the ids over 4 s and halving the distance between common checkpoints gives them. |

The fixture has no `.index` object, which needs an object above 16 KiB and can be computed again, and no keys from after a lost tree.
