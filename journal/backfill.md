# Keeping local copies through a snapshot

**Problem.** A snapshot omitted every archived segment and id file without reading its object. If the archive had lost one, three
snapshots destroyed it, although a sibling had a good copy at each. Simulator seed 10012031 showed this, and the first response was
wrong: `6b534fe` made the simulator put such objects back.

No disk had to fail. A replica that was merely behind also took a snapshot, and deleted all of its local history with the old generation.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Copy every local file in the snapshot | The time to serve grows with the local history, which by default fills most of the volume. |
| The source reads each object back before it omits it | The same delay, and no rebuild during an outage of the archive |
| The siblings read the objects back afterwards | Each snapshot costs three reads of the whole local history, even after a short pause. It cannot finish during an outage, and the copies are still gone. |
| Check only the newest few | Passes the simulator, whose losses are recent, and protects nothing older |
| The new generation links its predecessor's files, and fetches the others in the background | **Chosen.** It costs what the replica lacks, works without the archive, and shares its code with the repair of a damaged segment. |

Finding damage anywhere in N bytes takes reading N bytes, so something must wait. Serving and the majority do not. `/readyz` and the
end of a move do, because they tell an operator that the next copy may go.

Segments are fetched newest first, and each moves the start of the local history back by one. Readers therefore never meet a gap.

## Checks

All seven cases of `BackfillTest` fail without the backfill. With the simulator's fault restored, 1,500 seeds from 600000 pass under
settings that force an archive and frequent snapshots. They include 2,531 lost segments, 986 completed backfills, and 717 times that damage moved on
to another zone's replicas.

## A copy that is slower than executing

Seed 10220958 at `334e0ba` copied 436 KB through a window of 224 bytes. The replica took no input meanwhile, and its ledger, which
had lost another replica, was refused for over 15 s. The choice between copying and executing compares bytes, and cannot know either rate.

A larger minimum window would have hidden this one cause. Instead, a replica that has a state of its own resumes its catch-up after 5 s, and drops the
copy once it has passed it. With only that change, the seed passes at `334e0ba`.
