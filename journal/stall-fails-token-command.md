# A waiting call failed a token command of the same client

**Found by** a model's independent reading of the Java client, and confirmed by the test below.

**Symptom.** A token command in flight ended as a lost connection when another call had waited for 3 s, as during the loss of a ledger.

**Cause.** The client left a gateway that seemed stalled without checking for calls that it cannot resend. The move to a faster gateway already checked.

**Fix.** It leaves after that command has ended.

**Cost.** On a gateway that is really stalled, the move can wait for the command's timeout.

**Test.** `ClientSessionTest.waitingOperationFailsNoTokenCommand`.
