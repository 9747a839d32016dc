/** What a relay knows about each linked node. */
@NullMarked
package com.hexmoor.server.relay.peers;

import org.jspecify.annotations.NullMarked;
