/**
 * The dependency graph. Each account with undecided operations has a queue of their entries; each undecided operation
 * has a {@link com.hexmoor.server.graph.Decision} that collects what its checks read. Replicas build the graph from
 * their slices, and relays build the same structure from the chains that replicas publish.
 */
package com.hexmoor.server.graph;
