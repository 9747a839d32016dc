/**
 * Creates the logic of a node for its role.
 *
 * <p>The roles never import each other. Their logic reaches time, disks and links only through {@link
 * com.hexmoor.server.runtime}, and runs on one node thread, so the simulator runs the same code as production.
 */
package com.hexmoor.server;
