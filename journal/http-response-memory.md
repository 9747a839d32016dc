# HTTP responses outgrew their reservations

**Found by** a model's independent test of the clients. Eight readers of `/v1/log`, on transfers with 64 legs, stopped a gateway with 256 MiB.

**Cause.** A page reserved 256 bytes for each entry, but such an entry has 3 KB of JSON. Each worker decoded a whole page, wrote it to a doubling buffer and copied that.
Only then was the real size checked. Statements with escaped references, token lists, balances and results took the same path.

**Fix.** `ResponseBuffer` reserves each chunk of JSON before it allocates it. A log page, statement or token list is also reserved when it arrives from the gateway.
Log entries are decoded one at a time, and a page ends at 4 MiB of JSON; otherwise the largest page would be refused for ever on a small heap.
A balance read without memory for its response now gets 429. It was disconnected like a submission, because both are POST requests.

**Failed attempt.** The first version kept a refused response's reservation until the 429 was sent, and one round refused all 16 readers. It is now released at the refusal.

**Measured.** With 16 readers and 16 cores, the script holds at 256 and 128 MiB. In each of six rounds, 5 to 9 readers got a page, and the rest 429.

**Cost.** Log pages of large transfers are shorter. A response above its estimate takes the budget's lock for every 8 KB, also for the results of transfers.

**Tests.** `ResponseMemoryTest`, `HttpApiTest.logPagesOfLargeTransfersAreBoundedAndContiguous` and `HttpServerTest.balanceReadWhoseResponseExceedsTheBudgetIsRefused`.
