/**
 * The cluster's certificate authority, and the TLS contexts of nodes and clients.
 *
 * <p>A peer's identity comes from its certificate alone. The I/O threads share the contexts, and one background
 * thread replaces them when the key files change.
 */
package com.hexmoor.server.process.tls;
