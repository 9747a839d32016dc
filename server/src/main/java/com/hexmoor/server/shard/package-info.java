/** A prototype: nodes that claim ids and store whole operations, so that ledgers receive only their own legs. */
package com.hexmoor.server.shard;
