# Closing a pipelined HTTP connection destroyed its last response

Found by a model's independent test of the clients' fixes.

## Symptom

After SIGTERM, a client with a second request in flight got 130,891 of 186,014 bytes of a committed response, and then a reset.

## Cause

Closing a socket with unread input makes the kernel discard its unsent output.

## Fix

A connection that has dropped input shuts down only its output, and discards input until the client closes, or for 2 s. With 5 s, a client that never closes made the stop reach its own timeout. That alone still lost 4 responses in 3 stops, because the next request can arrive after the close. A stopping gateway therefore treats every recently used connection so.

## Cost

Such a connection keeps its slot for up to 2 s, and can delay a stop by as much.

## Test

`HttpServerTest.droppedRequestsDoNotResetTheConnection`.
