# `submit` joins two UTF-16 lines after half a surrogate pair

**Found by** a model's independent test of the clients' fixes, on real processes.

**Symptom.** Three lines gave two results and a non-zero exit code. The second line was neither sent nor reported.

**Cause.** The JDK's decoder reports a high surrogate and the next code unit, here the line feed, as one malformed sequence.

**State.** Open, and no fix was built. It would take a UTF-16 decoder of this project's own. The joined line is refused, and submitting the corrected file sends both.

**Test.** `MalformedEncodingTest.unpairedSurrogateHidesNoLine` is expected to fail.
