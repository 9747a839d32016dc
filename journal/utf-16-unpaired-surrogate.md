# `submit` joins two UTF-16 lines after half a surrogate pair

**Found by** a model's independent test of the clients' fixes, on real processes.

**Symptom.** Three lines gave two results and a non-zero exit code. The second line was neither sent nor reported.

**Cause.** The JDK's decoder reports a high surrogate and the next code unit, here the line feed, as one malformed sequence.

**Fix.** `MarkingDecoder` still lets the JDK decode, and shortens that malformed sequence to the surrogate. Account files use it too.

**Test.** `MalformedEncodingTest.unpairedSurrogateHidesNoLine` failed before the fix.
