/**
 * What a node's logic needs from its environment: clocks, links, disks, the archive and threads.
 *
 * <p>Production and the simulator each implement it. A node's methods run on its node thread, never reentrantly, and
 * each interface says which of its methods other threads may call.
 */
package com.hexmoor.server.runtime;
