/**
 * A guided example on a local cluster.
 *
 * <p>It uses only the public client and commands. Its load runs on a second thread while the main thread kills and
 * restarts a node.
 */
package com.hexmoor.cli.demo;
