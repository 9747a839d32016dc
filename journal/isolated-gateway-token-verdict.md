# An isolated gateway vouched for a revoked token

**Found by** a model's independent test of the token fixes, on real processes.

**Symptom.** With one of two gateways cut off from the sequencers, a revoked token read status and state hashes on 6 of 11 nodes, still after 125 s.

**Cause.** Any gateway's acceptance was a verdict, however old its table.

**Fix.** A gateway whose lease has expired only calls a token unconfirmed. The node then asks the other gateways and the sequencers, and without their verdict shows no state hashes.

**Cost.** While no gateway has a lease, `status` has no state hashes, and each unreachable node that is asked delays it by 1 s.

**Test.** `TokenCheckerTest.gatewayWithAnExpiredLeaseDefersToAnother`.
