# Which copies may answer

A log that has lost operations continues at the same positions, so a copy of the abandoned branch has other operations at positions that look valid.
Two such copies agree with each other. The invariant: a copy answers only while it is known to be on the log's branch.

| Option | Verdict |
|---|---|
| A copy stops answering once the log contradicts it | Not enough. It answers between its start and that reply, for as long as it is ahead of the log, and for good if it reaches only a gateway. |
| A confirmation that expires after some seconds | Sound only if a recovery takes longer than that, and it adds traffic and ends reads whenever the sequencers are unreachable. |
| Each request names its branch | Sound, but about a dozen message types would change, most of them encoded by hand, and release 3.0.0 must still read them. |
| **Handshakes carry branch ids, and an id that is new to a node voids its replicas' confirmations** | Chosen. A sequencer announces its branch on every link, and the other nodes pass that on. A link keeps its order, so the id precedes any request that depends on it. The field is optional, so it needs no cluster version. |

Ids have no order, and a sequencer that is behind announces an old one. Nothing compares them: any new id only causes one more check.

A check is a `FetchSlice` for the end of the replica's history, which only a sequencer with a live leader confirms. A relay that accepts a subscription confirms too, which covers sequencers
of release 3.0.0. The catch-up's own requests would not do: a replica that replays its history makes none, and other ledgers may need its outcomes to finish their own replay.

| While unconfirmed, a replica's | |
|---|---|
| Requests of any type | Wait for up to 1 s, so that a restart of the sequencers refuses nothing. Only the replies to its own requests pass, so a new type waits by default. |
| Publication | Stops, and restarts afterwards |
| Reports to relays and siblings | Have position 0. One that a relay still feeds omits only its hashes, or every restart of the sequencers would make all ledgers unavailable for a moment. |
| Durable position | Is still reported, because that is how sequencers detect their loss. Once contradicted it is 0, or the log could drop operations that only one copy has. |

A contradicted copy keeps its files, which may be the only record of the lost transfers. Before, a vote on hashes sometimes made it rebuild; now only the operator empties it.

**Cost.** One request to a sequencer at each opening of a replica and each new branch. A replica that restarts while no sequencer has a leader answers nothing until one has, and neither does one that is
behind the log's oldest segment. The input path reads one counter for each publication. None of this was timed.
