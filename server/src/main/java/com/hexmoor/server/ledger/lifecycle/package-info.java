/**
 * Opens, runs, checkpoints and rebuilds a node's replicas.
 *
 * <p>Invariant: a checkpoint is committed only after its history and ids are durable and a second copy has certified its state.
 * Everything runs on the node thread, except the load of a checkpoint, which returns its result as a value.
 */
package com.hexmoor.server.ledger.lifecycle;
