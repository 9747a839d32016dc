# Closing the client could leave a conflict without a result

**Found by** a model's independent test of the clients, on real processes. It is a regression of the fix for calls that race with `close`.

**Symptom.** In 2 of 135 closes during `id_conflict` results, futures never completed.

**Cause.** A closed client had two exceptions, depending on the moment, and the lookup of the original caught only one. `readStatement` had the same two steps, so its second request got a new timeout, or failed with `IllegalStateException`.

**Fix.** Both continue their call through `Dispatcher.enqueueRequest`, which has one exception and keeps the deadline. 4,000 closes then left nothing incomplete.

**Cost.** None.

**Test.** `HexmoorClientTest.conflictThatRacesWithCloseCompletes` and `statementOfAClosedClientFailsWithARefusal`.
