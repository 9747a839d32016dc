/**
 * Chunk replication. A gateway sends a large chunk to every sequencer and root relay, and the messages that carry its
 * batch then name it by id. Receivers restore those messages first, so the log and its protocols are unaffected.
 *
 * <p>Only the node thread uses these classes.
 */
package com.hexmoor.server.rpc.chunks;
