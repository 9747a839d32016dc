/**
 * The commands that create, run, change, verify and restore a cluster.
 *
 * <p>They work on a cluster directory or through a client, on the main thread. Nodes run as separate processes.
 */
package com.hexmoor.cli.cluster;
