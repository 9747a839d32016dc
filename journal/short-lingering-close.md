# The lingering close ended before a slow client had its response

**Found by** a model's independent test of the HTTP server's fixes, on real processes.

**Symptom.** After SIGTERM, a pipelining client at 400 kbit/s got 134,589 of 180,014 bytes and a reset.

**Cause.** The socket closed 2 s after the kernel had taken the response, and the next request made the kernel discard the rest.

**Fix.** It lingers until no input has arrived for 2 s. The idle timeout, and a stopping gateway's 5 s, still end it.

**Cost.** None.

**Test.** `HttpServerTest.closingConnectionLingersWhileRequestsArrive`.
