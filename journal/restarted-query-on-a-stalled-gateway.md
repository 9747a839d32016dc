# A restarted query kept the client on a stalled gateway

**Found by** a model's reading of `ClientSession`, and confirmed by the test below.

**Symptom.** After a failover to a gateway that completed nothing, the client stayed there until a resent query timed out, although a third gateway was available. Its transfers waited as long.

**Cause.** While a ledger is lost every gateway seems stalled, so a restarted query postponed each move without a limit.

**Fix.** It postpones the move for half of its remaining time, and while a reply is arriving. A fixed limit was rejected by reasoning: no longer query would ever finish while a ledger is lost.

**Cost.** While the same client's transfers wait for a lost ledger, a query whose reply needs over half its timeout to begin now times out.

**Test.** `ClientSessionTest.restartedQueryKeepsTheClientOnAStalledGatewayForHalfItsRemainingTime`.
