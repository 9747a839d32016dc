# Revocation on a gateway that is cut off

## Problem

A read with `min_position` needs no sequencer, and only the leader sent token tables. A gateway cut off from the leader
therefore served such reads to a revoked token with no time limit. It cannot tell a partition, during which tokens can be
revoked, from an outage of the sequencers, during which these reads are promised to work.

## Options, compared by reasoning

| Option | Verdict |
|---|---|
| One short lease | Ends `min_position` reads seconds into an outage, which is their purpose |
| One long lease | A revoked token reads new data for all of it |
| The leader's heartbeats renew the lease | A heartbeat that waited in a socket during the gateway's pause would renew it late. A check carries its own send time. |
| Token tables in the batches, through relays | Does not help a gateway that is cut off with its relay, so a lease is still needed; it also adds work to every relay |
| **Checks that any current sequencer answers; 5 s if the log is seen to grow, else 60 s** | Chosen |

A growing log proves that the sequencers have a quorum. A revoked token thus sees at most about 5 s of data written after
its revocation, and older data for at most 60 s. The cost is three messages a second for each gateway, and that
`min_position` reads end 60 s into a full outage unless `gateway_token_lease_millis` is raised.

Authentication itself needs no lease, because `status` and `/metrics` authenticate through a gateway and matter most
during an outage.
