/**
 * The gateway: authentication, validation, admission, outcome tracking and the coordination of reads.
 *
 * <p>It stores nothing, and gives a client only what two computations agree on. Everything outside the HTTP API runs
 * on the node thread.
 */
package com.hexmoor.server.gateway;
