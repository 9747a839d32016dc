# `init` omitted a host, and made a hundred gateways

**Found by** a model testing the [new plan](host-layout.md#links) on 2,248 random lists of hosts. Every plan was valid.

| Hosts and ledgers | Plan | Cause | Now |
|---|---|---|---|
| 21 of four cores, two ledgers | One host had no node | It was reserved for a standby that the zone did not need. | A spare |
| Three of 32 cores and 117 of eight, four ledgers | 101 gateways | The limits applied only to the larger hosts. | Spares |
| 14 of four cores, one ledger | A spare beside a sequencer | The second sequencer could choose a spare's host. | It replaces the spare. |

With 40 ledgers, the second list still gives each small host a quiet ledger, which the manual now says.

**Tests.** `InitCommandTest.usesEveryHostAndGivesASpareItsOwnWithFewLedgers` and `makesSparesOfSmallHostsThatGetNoLedger`.
