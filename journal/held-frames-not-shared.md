# Input with an invalid token displaced that of a new token

**Found by** a model's reading of the gateway, and confirmed by the test below.

**Symptom.** A client with a just created token, which sent frames directly after `HELLO`, got `overloaded`.

**Cause.** Frames that await authentication have one limit, and the connection that crossed it was ended, however little it held.

**Fix.** The connection that holds the most is ended, as for unread output.

**Cost.** One pass over those connections at the limit.

**Test.** `ClientLimitsTest.inputWithAnInvalidTokenDoesNotDisplaceThatOfANewToken`.
