/**
 * The messages between nodes, and the one table of their types.
 *
 * <p>A message's encoding is defined once, for its sender and its receiver. The package has no state, and one thread
 * at a time uses a decoded message.
 */
package com.hexmoor.server.messages;
