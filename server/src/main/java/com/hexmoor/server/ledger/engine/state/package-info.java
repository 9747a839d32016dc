/** A ledger's accounts, the checks on them, and the hashes that replicas compare. */
package com.hexmoor.server.ledger.engine.state;
