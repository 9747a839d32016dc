# A ledger waited 67 s for outcomes that another healthy ledger had

**Found by** a model's independent test of [the relays' rule for outcomes](adopted-outcome-votes.md#through-a-relay), on real processes. It was a regression of that fix, and was never released.

**How it showed.** JPY was cut off from the relays and from EUR. USD fetched its reads, and committed 500 transfers on all three ledgers. Behind 200 older stalled transfers, EUR needed 67 s to learn those outcomes.

**Cause.** A root no longer forwards one replica's outcome, so EUR had to ask USD. It did so in one round of 13, and a round covered one in 11 of the operations after the oldest 128. That makes 143 rounds.

**Fix.** A round that asks all participants covers every overdue operation.

**Cost.** While a ledger is lost, one round in 13 has the full size. Such an outcome still takes up to 13 rounds, about 6.5 s; before the relays' rule it arrived at once.

**Test.** `PartitionedParticipantTest`.
