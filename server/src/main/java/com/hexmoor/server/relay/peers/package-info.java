/**
 * The replicas that are attached to a relay, and their feeds. A slice precedes the results that refer to its positions. It runs on
 * the node thread.
 */
@NullMarked
package com.hexmoor.server.relay.peers;

import org.jspecify.annotations.NullMarked;
