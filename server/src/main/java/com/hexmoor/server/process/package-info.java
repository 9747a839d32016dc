/**
 * The production threads of a node: its node thread, workers, background queues and event log.
 *
 * <p>Only the node thread calls the node's logic, and a background task's result returns to it.
 */
package com.hexmoor.server.process;
