/** What every role needs to call other nodes and to share a resource among principals. */
@NullMarked
package com.hexmoor.server.rpc;

import org.jspecify.annotations.NullMarked;
