/**
 * The files of account checkpoints.
 *
 * <p>Invariant: a file has its final name only once it is complete and durable. The node thread encodes blocks, and one background
 * queue writes them.
 */
package com.hexmoor.server.ledger.checkpoint;
