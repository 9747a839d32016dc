/**
 * Status, readiness and metrics for operators.
 *
 * <p>A cached verdict on a token expires, however often it is used. Routes that wait for the node thread or other
 * nodes run off the I/O threads.
 */
package com.hexmoor.server.monitoring;
