/** How a replica obtains the history and the outcomes that it lacks. */
package com.hexmoor.server.ledger.recovery;
