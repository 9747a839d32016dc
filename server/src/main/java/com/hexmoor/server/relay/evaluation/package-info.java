/** Decides multi-ledger operations from the replicas' reads. */
@NullMarked
package com.hexmoor.server.relay.evaluation;

import org.jspecify.annotations.NullMarked;
