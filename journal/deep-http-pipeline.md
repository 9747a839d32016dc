# More than 128 pipelined requests reset the connection

**Found by** a model's independent test of the HTTP server's fixes, on real processes.

**Symptom.** 28 of 1,000 requests were answered.

**Cause.** `HttpServerCodec` throws above that depth.

**Fix.** The separate decoder has no such limit. The queued requests were already charged to `client_buffer_bytes`.

**Cost.** None.

**Test.** `HttpConnectionTest.deepPipelineWithinTheBudgetIsAnswered`.
