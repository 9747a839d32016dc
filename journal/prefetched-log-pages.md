# Prefetched log pages expired on a slow link

**Found by** a model's independent test of the clients' fixes, on real processes.

**Symptom.** At 5 Mbit/s, `log export` of a healthy cluster exited 1 after 126,156 of 600,012 lines.

**Cause.** The reader requested six pages of 100,000 records at once, and the last had to arrive within the timeout of one.

**Fix.** Pages start at 4,000 records, double while they arrive quickly, and halve when one takes a third of the timeout. The same export then finished in 138 s.

**Cost.** Ten or more smaller requests at the start of a long read, not timed. If a link slows abruptly, the pages in flight can still expire.

**Test.** `PageSizerTest` and `HexmoorClientTest.logReaderStartsWithASmallPage`.
