# SIGTERM cut off a gateway's responses

**Found.** A model's independent test of the connectors: at 100 Mbit/s, committed HTTP submissions got half a response.

**Cause.** The process halted 50 ms after the gateway's logic had passed on its last result, whatever the sockets still held.

**Fix.** The process then drains its client connections. An HTTP connection closes after its current response, a binary one ends
its output after its queued frames, and new ones are closed.

**Cost and limits.** A gateway's stop takes up to 5 s longer if a client neither reads nor closes.

**Test.** `RunningProcessTest.stoppingGatewayClosesIdleConnectionsAndFinishesItsHttpRequests`.
