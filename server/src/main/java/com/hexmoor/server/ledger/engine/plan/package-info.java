/** Parses input into plans of checks, claims their ids, and runs them on the node thread or on workers. */
package com.hexmoor.server.ledger.engine.plan;
