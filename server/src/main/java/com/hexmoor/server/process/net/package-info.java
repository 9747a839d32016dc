/**
 * Links over TLS sockets.
 *
 * <p>A link delivers its messages in order or closes. Received bytes are bounded, and the sender is slowed through
 * TCP. I/O threads frame and write, and the node thread gets every event.
 */
package com.hexmoor.server.process.net;
