# Idle connections without a token exhausted a gateway's memory

**Found by** a model's independent test of the HTTP server's fixes, on real processes.

**Symptom.** 6,000 connections each sent 30 KB and five bytes of another request. A gateway with 256 MiB then served no client.

**Cause.** The decoder kept the whole read buffer, of 64 KiB or more, for those five bytes. The JDK's TLS provider does the same for an incomplete record.

**Fix.** `RemainderCompactor` copies what a decoder has left after each read. `HttpServerCodec` hides its decoder, so the connection uses a separate decoder and encoder.
The 16 KiB that a connection may hold without a reservation could also fill a small heap, so the connection limit is now at most one for each 48 KiB of heap.

**Cost.** One small copy for each read that ends inside a line, not timed.

**Test.** `HttpConnectionTest.incompleteLineDoesNotRetainTheReadBuffer`.
