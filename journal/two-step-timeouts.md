# A read of two steps took up to twice its timeout

**Found by** a model's independent test of the clients' fixes, on real processes.

**Symptom.** `readStatement` took 8.5 s with a timeout of 5 s.

**Cause.** Its account check and its page each started a deadline. So did the two steps of an HTTP read `at` a time.

**Fix.** The second step gets the rest of the timeout.

**Cost.** None.

**Test.** `HttpServerTest.readAtATimeSharesItsTimeoutWithTheSearchForThePosition`. `HexmoorClientTest.statementOfAClosedClientFailsWithARefusal` shows that the page continues the same call.
