/**
 * Creates a cluster's files, and assembles and warms up a node's process.
 *
 * <p>Scratch nodes of the warm-up have their links and disks in memory, and share no state with the real node. They
 * run on the thread that starts them.
 */
package com.hexmoor.server.bootstrap;
