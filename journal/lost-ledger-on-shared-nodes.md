# A lost ledger made a restarted sequencer halt the others

**Found by** a model's independent test of the core, on real processes.

**How it showed.** Three nodes each hosted USD and EUR, and every copy of EUR was lost. Once a restarted sequencer led, USD committed nothing either.

**Cause.** A leader waits for a report in which every replica has a position above 0, because one that is still loading may be ahead of the log. An empty replica reports 0 for good.

**Fix.** A node sends a second report without the replicas that are open and empty. The first still tells the sequencers to keep their segments. A flag in one report was not built, because the previous release cannot read a longer one.

**Cost.** One more message a second from a node with an empty replica.

**Test.** `LostLedgerOnSharedNodesTest`.
