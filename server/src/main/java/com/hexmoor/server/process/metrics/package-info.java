/**
 * The registry of a node's metrics, and those of its process.
 *
 * <p>Only the node thread uses the registry.
 */
package com.hexmoor.server.process.metrics;
