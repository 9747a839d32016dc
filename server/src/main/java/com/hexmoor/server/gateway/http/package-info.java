/**
 * The HTTP API, which translates requests into calls of an in-process client.
 *
 * <p>It has no access to the gateway's state, so both interfaces get the same checks. Each I/O thread has its own
 * handlers and clients.
 */
package com.hexmoor.server.gateway.http;
