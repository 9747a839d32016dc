/** The ledger node: its replicas, their feeds and their checkpoints. */
package com.hexmoor.server.ledger.lifecycle;
