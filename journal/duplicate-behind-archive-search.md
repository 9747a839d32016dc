# A recent retry waited behind another operation's archive search

**Found by.** A model's independent test of ordering and retries.

**How it showed.** With a hung archive, a retry that needed no archive waited 5.8 s behind one that did. The promise is 1 s.

**Cause.** The first operation of a connection's queue gives way only if it delays another. `FrameLookups.findAdmissible` counted the later
operations that were to be sequenced, and not those whose lookup had already found the original.

**Fix.** It counts both. Counting every finished lookup was rejected by reading: an unreadable one is only refused, which is no reason
to refuse the operation before it too.

**Cost.** While the archive takes over 1 s, a retry is refused as `overloaded` sooner if a duplicate is queued behind it.

**Test.** `OldRetryTest.recentRetryWaitsAtMostASecondForAnotherOperationsSearch` fails without the fix.
