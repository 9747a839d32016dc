/**
 * Routes each result to the gateway that submitted its operation, after that operation's placement. It runs on the node thread.
 */
@NullMarked
package com.hexmoor.server.relay.gateways;

import org.jspecify.annotations.NullMarked;
